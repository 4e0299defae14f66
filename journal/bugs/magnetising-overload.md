# magnetising-overload

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** Unlike no-load currents in parallel loaded a transformer to 100.15%.
- **Cause:** The magnetising branch changes the ratio, so a current circulates.
- **Fix:** The guards of `parallel-ratios-overload` cover it.
- **Cost:** None.
- **Test:** `unlike_magnetising_currents_in_parallel_keep_their_ratings` in `crates/grid/tests/inputs/taps.rs`. Seen to fail without the
  fix.
