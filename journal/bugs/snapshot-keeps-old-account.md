# snapshot-keeps-old-account

State: fixed. Rank 1.

- **Found by:** a model tester, on the first fixes to the area's outputs. `0e0760a` has it too.
- **How it showed:** `state` and its outputs went back to a snapshot from the same cycle. A period passed for 0.214 MWh of 0.026.
- **Cause:** Only a file's birth time, the outputs or a later result could show a rollback.
- **Fix:** So does a missing proof of the last summary that the registry acknowledged, since a change of outputs leads to a new one. What that leaves is `silent-rollback-keeps-account`.
- **Cost:** After the registry is restored from a backup, an area that restarts may idle its batteries until they are read.
- **Test:** `a_rollback_that_nothing_shows_leaves_the_truth_within_bounds_at_every_later_start` in `crates/area/src/runner/tests/unknown.rs`. Its predecessor was seen to fail with the fix taken out.
- **Since:** [The redesign](../station.md) replaced that fix. The test named is the scenario that took the first one's place.
