# late-pass-counts-lost-minutes

State: fixed. Rank 2.

- **Found by:** a model tester, on the first fixes to the area's outputs. `0e0760a` has it too.
- **How it showed:** A schedule that came at minute 9 passed, and its outputs at once ended after the first period.
- **Cause:** Later periods were credited with a whole period of charging.
- **Fix:** They are verified again from where the time that is left takes the stores. If that fails, the first period's outputs are still written, as `unscheduled`.
- **Cost:** A verification within its period takes twice as long, and fails more often.
- **Test:** `a_late_verification_counts_only_the_minutes_that_are_left` in `crates/area/src/runner/tests/live.rs`, seen to fail with the fix taken out.
