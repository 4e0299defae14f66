# slow-clock-restart-idles-batteries

State: fixed. Rank 2.

- **Found by:** a model tester, on the first fixes to the area's clock.
- **How it showed:** On a machine that was 3 minutes slow, a start called a true charge reading future, and withdrew the outputs.
- **Cause:** The file's arrival was dated before the clock was checked.
- **Fix:** Such a date moves with the correction, and the rows are judged again.
- **Cost:** None.
- **Test:** `a_start_under_a_wrong_clock_that_is_checked_at_once_costs_nothing` in `crates/area/src/runner/tests/clocks.rs`, seen to fail with the fix taken out. The tester's script holds.
