# restart-counts-removed-outputs

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A restart removed `running.csv`, but went on counting its charging. The next outputs asked 0.308 MWh of 0.226.
- **Cause:** Removing or withdrawing outputs didn't touch the record.
- **Fix:** A restart keeps `running.csv`. Every write, withdrawal and removal is booked from what the files then have.
- **Cost:** The two small files are read back after each write.
- **Test:** `outputs_that_a_restart_withdraws_are_not_counted` in `crates/area/src/runner/tests/live.rs`, seen to fail with the fix taken out. `the_running_period_keeps_its_outputs_through_a_restart` has the other half.
