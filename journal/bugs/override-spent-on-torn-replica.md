# override-spent-on-torn-replica

State: fixed. Rank 3. It was never released.

- **Found by:** a developer (a model), by reading.
- **How it showed:** Of five replicas, one is empty and one has another cluster's disk. `force-join` at a sound one failed, though three were sound.
- **Cause:** The order is passed on to just enough replicas, lowest number first. The empty one took it, but heard two clusters, and so couldn't obey.
- **Fix:** Such a replica refuses the order, and the next is asked.
- **Test:** `an_override_passes_over_an_empty_replica_that_has_come_to_hear_two_clusters` in `crates/simulation/tests/scenarios/strays.rs`, seen to fail without the fix.
