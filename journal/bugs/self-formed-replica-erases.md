# self-formed-replica-erases

State: fixed. Rank 1.

- **Found by:** a model developer, from a tester's lead.
- **How it showed:** A spare had formed a cluster by itself. Once it was listed or added, a starting replica took its log for the best.
- **Cause:** Any answer's log could win, though it named none of the asker's cluster.
- **Fix:** An answer counts as silence if its log names none of the voters of those logs in which the asker votes. `add-replica` refuses such a replica. For an empty replica that reaches only the other cluster, see [listed-trial-lets-empty-replica-vote](listed-trial-lets-empty-replica-vote.md).
- **Cost:** A newcomer, and `add-replica`, wait up to a second for a silent replica.
- **Test:** `a_replica_that_formed_a_cluster_by_itself_is_neither_added_nor_followed` in `crates/simulation/tests/scenarios/strays.rs`, seen to fail without the fix.
