# tap-step-wider-than-band

State: fixed. Rank 2.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** With steps of 2.5% and the imported band of 0.99 to 1.01, no position kept the band for a third of all supplies.
- **Cause:** Only the ends of the taps were checked, and `import` had one width.
- **Fix:** `import` makes the band at least 1.1 steps wide. A narrower one is refused, with the step. That first fix judged it at no load only, and pandapower still found a jump
  of 0.005 pu with steps of 1.78% in 0.02 pu. So a guard now keeps the loads at which each step fits. One disc within all the steps' discs was tried first, and left nothing of a set with taps at a star point.
- **Cost:** An area with such a band must widen it. One whose band is little wider than a step loses reactive load: 33 Mvar fell to 4 in that case.
  Where the guard is needed at all, a summary of 0.2.0 checks only with a warning, and must be made again before `dispatch`.
- **Test:** `a_band_narrower_than_a_step_is_refused_and_never_imported` and `no_step_jumps_over_the_band_under_load` in `crates/grid/tests/inputs/taps.rs`. The script showed the bug before the fix, and held after it. Each Rust test failed with its part of the fix taken out.
