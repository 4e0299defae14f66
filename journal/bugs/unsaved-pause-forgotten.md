# unsaved-pause-forgotten

State: fixed. Rank 2.

- **Found by:** a model tester, on the first fixes to the area's outputs.
- **How it showed:** While `state` was full, outputs were withdrawn and came back. After a restart, a period passed for 0.281 MWh of 0.243.
- **Cause:** The old record still matched the files.
- **Fix:** A record that can't be brought up to date is removed.
- **Cost:** After such a restart, batteries idle until they are read.
- **Test:** `a_record_that_could_not_be_kept_up_vouches_for_nothing_since` in `crates/area/src/runner/tests/unknown.rs`. Its predecessor was seen to fail with the fix taken out.
- **Since:** [The redesign](../station.md) replaced that fix. The test named is the scenario that took the first one's place.
