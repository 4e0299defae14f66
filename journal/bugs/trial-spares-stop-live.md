# trial-spares-stop-live

State: fixed. Rank 3.

- **Found by:** a model tester, on `64223a7`.
- **How it showed:** Spares 4 and 5 still held a trial cluster of 3, 4 and 5. Live replica 3 exited after each start, the others kept electing, and `add-replica` gave no answer. No loss was seen. On 0.2.0 the live ones run on, but replica 4 wrongly gets a vote.
- **Cause:** Clusters were told apart only by their numbers, and a running replica follows a leader that is not among its members.
- **Fix:** A cluster has a name, from its founders' numbers and addresses, and replicas with two names refuse each other's calls. A random name would have split a cluster whose forming was repeated at another replica.
  An empty replica has no name, so it hears everyone before it chooses. A first try let it prefer a cluster that runs, which may be the trial. Spares with the cluster's own name wait, by the fix of [two-rehearsal-disks-oust-live](two-rehearsal-disks-oust-live.md).
- **Cost:** A disk of a cluster with another name no longer catches up by itself, and must be emptied. An empty replica waits up to a second for a silent one, and until such spares are emptied if it hears them. It answers them too, so they may run their trial again.
- **Test:** `spares_from_a_test_cluster_that_shared_a_number_disturb_no_live_replica` and `a_wiped_replica_joins_no_test_cluster_that_answers_first` in `crates/simulation/tests/scenarios/strays.rs`, seen to fail without the fix.
