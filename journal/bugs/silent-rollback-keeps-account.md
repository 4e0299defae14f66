# silent-rollback-keeps-account

State: open. Rank 1.

- **Found by:** a model developer, as what the fix of `snapshot-keeps-old-account` left.
- **How it showed:** An area's outputs change, and then `state` and the outputs go back to a snapshot from before. It counts the snapshot's outputs as having stood throughout, and may pass on charge that it lacks.
- **Cause:** Its disk is then just that of an area that was killed at the snapshot, whose outputs would have stood.
- **Fix:** It no longer tries to tell the two apart. Time since the journal's last heartbeat widens each store's interval at full power ([the station](../station.md)). The earlier fix looked for signs in the registry, and missed changes made while the area was cut off.
- **Cost:** Plain downtime widens the interval too, until the next reading. A snapshot that brings back the running process's memory as well looks like a pause, and is still believed.
- **Test:** `a_rollback_that_nothing_shows_leaves_the_truth_within_bounds_at_every_later_start` in `crates/area/src/station/tests/unknown.rs`, and the simulation's plant.
- **Reopened:** Model testers showed on `7cef2689` that the fix left a case. Its script of this name in `tests/bugs` is an expected failure.
