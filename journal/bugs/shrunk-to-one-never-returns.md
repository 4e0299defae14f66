# shrunk-to-one-never-returns

State: fixed. Rank 3.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** After a cluster had shrunk to one replica, a restart waited for those that were removed.
- **Cause:** Since the fix of `grown-from-one-rolls-back`, a lone voter waits for every replica in its config. `remove-replica` doesn't say so.
- **Fix:** Only a founder whose members have never changed waits for its config. The landmark covers the rest.
- **Cost:** A cluster that shrinks to one and grows again has only the landmark to show a rollback.
- **Test:** `the_last_replica_starts_without_those_that_were_removed` in `crates/simulation/tests/scenarios/former_members.rs`, seen to fail without the fix.
