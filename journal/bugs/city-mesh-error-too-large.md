# city-mesh-error-too-large

State: fixed. Rank 3.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A city of 522 buses and 459 loops had an error of 6.3% at the median, where 5% is required. It keeps 0.99 of its region.
- **Cause:** `outer` had a corner between two hints. The careful pass stopped after a stage that gained little, though prices that start far off need several.
- **Fix:** It goes on [until its bounds have settled](../outer-bound.md#stopping-once-the-bounds-have-settled). The error is now 3.6% at the median, and 6.1% at most. Aiming a second pass at what was left gained nothing.
- **Cost:** A strained street mesh of 2,836 buses took 32 s for 14 on a busy machine, and its error fell by only 0.3 points. Other strained areas took up to a fifth more.
  A gate waits only on the coarse summary, or on a full one of up to 16 periods, which took 6.9 s of CPU for 5.5 in development builds. So only input in the last seconds before a gate is at new risk.
  The coarse one took 0.9 s both now and on `0e0760a`. With stated errors it took 2.2 to 2.8 s for 1.1 to 1.8, for reasons that were not traced.
  In a live area with those errors, a forecast 15 s before the gate had its coarse summary saved after 2.3 s, and after 2.9 s on `0e0760a`. Each ran once, on a busy machine.
- **Test:** `the_careful_pass_goes_on_while_a_wide_gap_closes_or_its_bounds_come_nearer` in `crates/bounder/src/tests/bounds.rs`, and `tests/bugs/certify/city-mesh-error-too-large.py`. The Rust test failed with the fix taken out.
