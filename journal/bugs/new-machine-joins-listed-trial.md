# new-machine-joins-listed-trial

State: fixed. Rank 1.

- **Found by:** a model developer, by reading, while fixing [wiped-replica-joins-trial](wiped-replica-joins-trial.md).
- **How it showed:** Spares run on with a trial of 3, 4 and 5. Live replica 3 starts with neither state nor landmark, its config lists all five, and 1 and 2 are silent. It joins the trial. The simulation later showed it too.
- **Cause:** The answers are those of a cluster in which 4 and 5 have replaced 1 and 2.
- **Fix:** No answer tells the two apart, so it waits, and says why. That is when it is empty, no landmark vouches for the log, and two or more in its config are silent, of which the log lacks one.
  One silent replica is not enough, since a cluster of two would have lost half of its disks. So a config with one replica that has left keeps no one out by itself. Nor does any config keep out one that is being added.
- **Cost:** A new machine under an old number waits while its config lists two spares that don't run, or one that has left beside a dead member. Correcting the config ends that.
- **Test:** `a_new_machine_waits_for_the_silent_replicas_that_a_listed_test_cluster_lacks` in `crates/simulation/tests/scenarios/strays.rs`, and `an_empty_replica_enters_no_test_cluster_that_had_its_number` in `crates/registry/src/rule/census_tests.rs`, seen to fail without the fix.
