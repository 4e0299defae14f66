# parallel-ratios-overload

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** Unlike ratios in parallel loaded a transformer to 117% at a certified point.
- **Cause:** Stand-ins shared current by impedance alone.
- **Fix:** Guards in front of the stand-ins keep each rating under the circulating current, at every position of the taps.
  `docs/internals/substations.md` has the argument.
- **Cost:** Such a substation loses what the circulating current takes. Its edge loads it to 99.97%.
- **Test:** `unlike_ratios_in_parallel_keep_their_ratings` in `crates/grid/tests/inputs/taps.rs`. Seen to fail without the fix.
