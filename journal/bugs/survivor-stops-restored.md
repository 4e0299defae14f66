# survivor-stops-restored

State: fixed. Rank 3.

- **Found by:** a model developer.
- **How it showed:** A replica ran on through a restore. When it was reconnected, each restored replica exited once. Nothing was lost.
- **Cause:** It knows starts under their numbers that they have forgotten, and they can't tell those from a twin's.
- **Fix:** Replicas tell their era with their boots. If one has served in an earlier era, and the two sets conflict, the later side takes nothing from it, and it exits. It must anyway, to give up its history.
  A replica that is still starting can pass such word on in the moment before that, which costs one exit on a new machine.
- **Cost:** A replica that missed an override in which a machine was replaced exits once, where the new machine did before.
- **Test:** `a_replica_that_ran_on_through_a_restore_stops_no_restored_one` in `crates/simulation/tests/scenarios/backups.rs`, seen to fail without the fix.
