# api-hides-running-period

State: fixed. Rank 2.

- **Found by:** a model tester, by reading `0e0760a`.
- **How it showed:** After a pass, a control system that follows `/events` couldn't learn that the running period had been aimed again or withdrawn.
- **Cause:** The local API had nothing for `running.csv`.
- **Fix:** `GET /running`, and a `running` event for each version.
- **Cost:** None.
- **Test:** `crates/area/src/runner/tests/live.rs`, `the_local_api_tells_of_each_change_to_the_running_period`. It was not seen to fail: the old code has nothing for it to call.
