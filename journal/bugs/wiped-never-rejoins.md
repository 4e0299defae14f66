# wiped-never-rejoins

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** An empty replica whose config listed only replaced replicas waited for ever.
- **Cause:** It learnt no address from those that called it.
- **Fix:** The members' addresses travel with the boots.
- **Cost:** None.
- **Test:** `an_empty_replica_finds_the_members_though_its_config_lists_none` in `crates/simulation/tests/scenarios/members.rs`, seen to fail without the fix.
