# removed-replica-acks

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A removed replica acknowledged a summary that was on one of the three members.
- **Cause:** It counted a majority by its own frozen membership, and the leader checked only the boots.
- **Fix:** A proposal names the processes that synced the payload. The leader counts those that are its voters, and have not started again.
- **Cost:** The peer protocol is version 5.
- **Test:** `a_removed_replica_acknowledges_nothing_that_only_former_members_hold` in `crates/simulation/tests/scenarios/members.rs`, seen to fail without the fix.
