# wiped-replica-joins-trial

State: fixed. Rank 1.

- **Found by:** a model tester, on `55ec382`.
- **How it showed:** Spares ran on with a trial of 3, 4 and 5. Live replica 3 lost its state, and started while 1 and 2 were out of reach. It joined the trial for good.
- **Cause:** An empty replica has no cluster's name, and took any log that named its number.
- **Fix:** It must hear from a member of that log whom its landmark names, or its config if it has no landmark. Or else the log must name most of its config, or have been founded by just those.
  The last was added when a scenario with an outdated config failed. That left [new-machine-joins-listed-trial](new-machine-joins-listed-trial.md).
- **Cost:** An empty replica whose config lists mostly replicas that have left may wait until that is corrected. It logs so. One that hears both clusters waits until the trial is stopped.
- **Test:** `an_empty_replica_enters_no_test_cluster_that_had_its_number` in `crates/registry/src/rule/census_tests.rs`, seen to fail without the fix.
