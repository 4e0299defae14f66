# standby-and-back

State: fixed. Rank 1.

- **Found by:** a model tester, on the first fixes to the area.
- **How it showed:** An area ran on a standby for 9 minutes, idle, and came back. It counted those minutes as charging, and passed for 0.256 MWh of 0.118.
- **Cause:** Only a summary or a result showed that another process had run.
- **Fix:** The record of the stores has its process's incarnation. If the registry has seen another since, earlier readings are not used.
- **Cost:** A sync at each start. A process that dies just after it reaches the registry, before that sync, costs the batteries until they are read.
- **Test:** `a_process_that_ran_elsewhere_since_leaves_the_charge_unknown` in `crates/area/src/station/tests/unknown.rs`, seen to fail with the fix taken out. The tester's script holds.
