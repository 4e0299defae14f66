# old-state-revives-old-forecast

State: fixed. Rank 1.

- **Found by:** a model tester, on the first fixes to the area's outputs. The fix of `restart-forgets-forecast-before` brought it in.
- **How it showed:** An old copy of `state` brought back a row that had since changed and been dropped. The line was at 150% with no alarm.
- **Cause:** The saved rows were believed even when the state was known to be old.
- **Fix:** They are then forgotten, and removed if they can't be brought up to date.
- **Cost:** After `state` is put back or moved, a running period whose row has been dropped has no outputs, and an alarm.
- **Test:** `a_state_that_is_known_to_be_old_recalls_no_dropped_row` in `crates/area/src/runner/tests/unknown.rs`. Its predecessor was seen to fail with the fix taken out.
- **Since:** [The redesign](../station.md) replaced that fix. The test named is the scenario that took the first one's place.
