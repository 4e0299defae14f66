# restart-forgets-running-change

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A forecast made `running.csv` drain a battery. After a restart, a period passed for 0.308 MWh of 0.272.
- **Cause:** The record was saved only when the newest outputs changed.
- **Fix:** It is saved after every change. It also has a hash of each period's rows, and a start that finds other rows trusts no earlier reading.
- **Cost:** After a kill between a write and its sync, or a power cut that loses the outputs, batteries idle until they are read.
- **Test:** `the_running_period_is_guarded_and_its_changes_outlast_a_restart` in `crates/area/src/runner/tests/live.rs`, seen to fail with the fix taken out.
