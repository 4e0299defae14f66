# override-picks-trial

State: fixed. Rank 1.

- **Found by:** a model developer, by reading, and then in the simulation.
- **How it showed:** An empty replica heard both the live cluster and a trial that had its number, and waited. Its log pointed to `force-join`, which was carried out on the best log, whichever cluster's that was.
- **Cause:** An override lifted every doubt, though it doesn't say which cluster is meant.
- **Fix:** It is refused, and one that stands already or is passed on waits. A first try missed a cluster whose answers had been set aside because the other one ran.
- **Cost:** The trial must be stopped first.
- **Test:** `an_empty_replica_that_hears_two_clusters_refuses_an_override` in `crates/simulation/tests/scenarios/strays.rs`, seen to fail without the fix.
