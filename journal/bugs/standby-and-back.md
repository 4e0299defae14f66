# standby-and-back

State: fixed. Rank 1.

- **Found by:** a model tester, on the first fixes to the area.
- **How it showed:** An area ran on a standby for 9 minutes, idle, and came back. It counted those minutes as charging, and passed for 0.256 MWh of 0.118.
- **Cause:** Only a summary or a result showed that another process had run.
- **Fix:** The record of the stores has its process's incarnation. If the registry has seen another since, earlier readings are not used.
- **Cost:** A sync at each start. A process that dies just after it reaches the registry, before that sync, costs the batteries until they are read.
- **Test:** `a_copy_that_has_waited_counts_on_nothing_that_the_active_one_did_meanwhile` in `crates/area/src/runner/tests/unknown.rs`. Its predecessor was seen to fail with the fix taken out. The tester's script holds.
- **Since:** [The redesign](../station.md) replaced that fix. The test named is the scenario that took the first one's place.
