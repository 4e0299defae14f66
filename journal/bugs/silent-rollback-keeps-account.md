# silent-rollback-keeps-account

State: open. Rank 1.

- **Found by:** a model developer, as what the fix of `snapshot-keeps-old-account` left.
- **How it showed:** An area's outputs change, and then `state` and the outputs go back to a snapshot from before. It counts the snapshot's outputs as having stood throughout, and may pass on charge that it lacks.
- **Cause:** Its disk is then just that of an area that was killed at the snapshot, whose outputs would have stood.
- **Fix:** Partly. It sees the rollback if the registry has since had a summary, a result or a start from it, or still has an alarm that the record lacks. That leaves changes made while it was cut off, and those that led to none of these. No full fix exists: with the same disk, registry and clock, it can't tell the two histories apart. It could idle the batteries after every restart, but that withdraws a running period's outputs in the common case to guard the rare one. Nor can a change wait for the registry, since wrong outputs must go within 3 s.
- **Cost:** An area that restarts before the registry has heard that its alarm has ended idles its batteries until they are read.
- **Test:** `an_alarm_that_only_the_registry_has_shows_a_rollback` in `crates/area/src/station/tests/unknown.rs`, seen to fail with the fix taken out. `a_rollback_over_changes_that_the_registry_never_heard_of_is_missed` shows what is left, and is expected to fail.
