# tap-step-wider-than-band

State: fixed. Rank 2.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** With steps of 2.5% and the imported band of 0.99 to 1.01, no position kept the band for a third of all supplies.
- **Cause:** Only the ends of the taps were checked, and `import` had one width.
- **Fix:** `import` makes the band at least a step wide. A narrower one is refused, with the step. That is judged at no load: a margin for full load would refuse the usual 1.5% in 0.02 pu.
- **Cost:** An area with such a band must widen it.
- **Test:** `a_band_narrower_than_a_step_is_refused_and_never_imported` in `crates/grid/tests/inputs/taps.rs`. The script showed the bug before the fix, and held after it.
