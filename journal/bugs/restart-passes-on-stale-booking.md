# restart-passes-on-stale-booking

State: fixed. Rank 1.

- **Found by:** a model tester, on the first fixes to the area's outputs. `0e0760a` has it too.
- **How it showed:** While an area was down, a forecast left no room to charge for the next period. That passed, and its outputs were at once withdrawn.
- **Cause:** It was verified before the running period had been aimed again.
- **Fix:** Verification first waits for that, for 10 s at most.
- **Cost:** A result may wait for one more search.
- **Test:** `a_restart_aims_the_running_period_again_before_it_verifies_the_next` in `crates/area/src/runner/tests/live.rs`, seen to fail with the fix taken out.
