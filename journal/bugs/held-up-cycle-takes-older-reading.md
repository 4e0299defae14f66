# held-up-cycle-takes-older-reading

State: fixed. Rank 2.

- **Found by:** a model tester, on the real programs.
- **How it showed:** After a cut of 25 minutes, a late retry of an older meter reading got 200 and became the fallback.
- **Cause:** The reading in force held others off only if it was dated within the last known cycle's first period, which is a trial's rule.
- **Fix:** On a live exchange only the clock decides that.
- **Cost:** None.
- **Test:** `a_late_retry_of_a_meter_reading_is_refused_while_the_cycles_are_held_up_too` in `crates/area/src/runner/tests/in_force.rs`, seen to fail without the fix.
