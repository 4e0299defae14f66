# vain-override-stops-live

State: fixed. Rank 3.

- **Found by:** a model tester, on `55ec382`.
- **How it showed:** A replica that was cut off was restored on a new machine, and overridden in vain. When the link returned, the serving majority exited once.
- **Cause:** The fix of [survivor-stops-restored](survivor-stops-restored.md) took any later era for one that had left them behind.
- **Fix:** That era must have had a leader. Until then the live replicas tell a lone replica of its former starts, so it exits and catches up. They ignore several, which may be about to elect one.
- **Cost:** Two of five that were overridden together in that way stay out until they are restarted.
- **Test:** `a_replica_that_was_restored_and_overridden_in_vain_stops_no_live_one` in `crates/simulation/tests/scenarios/backups.rs`, seen to fail without the fix.
