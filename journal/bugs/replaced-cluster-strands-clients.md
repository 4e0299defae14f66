# replaced-cluster-strands-clients

State: fixed. Rank 1.

- **Found by:** a model tester, on `59979ae`.
- **How it showed:** All five replicas were replaced in turn. With five healthy ones, nothing was published until every area and scheduler had restarted.
- **Cause:** A client dialled only the addresses that its config file had when it started.
- **Fix:** [Clients follow the members, and remember them](../members.md) beside their key.
- **Cost:** One more ping to each replica every 25 s. A client may now dial an address that its config file lacks.
- **Test:** `a_client_goes_on_after_every_listed_replica_is_replaced_and_after_its_own_restart` in `crates/flexgate/tests/replicas/members.rs`.
