# survivor-stops-restored

State: open. Rank 3.

- **Found by:** a model developer.
- **How it showed:** A replica ran on through a restore. When it was reconnected, each restored replica exited once. Nothing was lost.
- **Cause:** It knows starts under their numbers that they have forgotten, and they can't tell those from a twin's.
- **Fix:** None. Starts carry no order that a restore keeps. To order them by a clock would let a wrong clock hide a real twin, which can lose data.
- **Cost:** None.
- **Test:** `a_replica_that_ran_on_through_a_restore_stops_no_restored_one` in `crates/simulation/tests/scenarios/backups.rs`. It is an expected failure.
