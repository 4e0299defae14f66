# boots-never-shrink

State: fixed. Rank 3.

- **Found by:** a model developer, by reading.
- **How it showed:** It was not seen on real processes. A replica that fails every few seconds adds some 400 kB a day to what each start exchanges, beside the heartbeats.
- **Cause:** Every start stayed in the set until all replicas had stopped together.
- **Fix:** The set keeps each replica's latest 1,000.
- **Cost:** After that many starts under one number, a twin that knew none of them is stopped, but no longer stops the other process too.
- **Test:** `a_replica_that_keeps_failing_swells_no_set_and_is_not_ousted_by_its_forgotten_starts` in `crates/registry/src/rule/boots.rs`, seen to fail without the fix.
