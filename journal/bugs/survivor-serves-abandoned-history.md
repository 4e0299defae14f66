# survivor-serves-abandoned-history

State: fixed. Rank 1.

- **Found by:** a model tester, on `33974ee`.
- **How it showed:** A replica ran on, out of reach, while the others were restored or forced to join. Once back it followed the new leader,
  passed `/health`, and went on serving the abandoned schedules.
- **Cause:** Raft takes committed entries to match unchecked, and the ledger kept what it had applied.
- **Fix:** A replica exits if its leader names an entry that can't share a log with its own last committed one, and catches up at its next
  start. It answers no read until it has applied an entry of its leader's era. Exiting at every new era was rejected: an override would then
  stop the replicas that still run.
- **Cost:** That exit. The survivor also knows starts that the restored disks have forgotten, so each of those may exit once on its return.
- **Test:** `a_replica_that_runs_on_through_a_restore_never_serves_the_abandoned_history` in `crates/simulation/tests/scenarios/backups.rs`,
  seen to fail without the check. My first wait for the era went by the replica's own ballot, and failed in 11 of 24 values of
  `SIMULATION_VARIANT`, such as 21: a leader can win again unheard. The leader's answer now names the era, and all 24 pass.
