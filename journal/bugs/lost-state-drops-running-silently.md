# lost-state-drops-running-silently

State: fixed. Rank 2.

- **Found by:** a model tester, on the first fixes to the area. `0e0760a` has it too.
- **How it showed:** An area started on an empty disk after the next gate. The running period had no outputs and no alarm, with the line at 150%.
- **Cause:** A start took up only the last cycle's schedule.
- **Fix:** It also takes from the registry each earlier pass whose period has yet to end.
- **Cost:** Two calls for each such period, at a start that has no record of it.
- **Test:** `a_start_on_an_empty_disk_takes_up_every_pass_that_is_in_force` in `crates/area/tests/ties/live.rs`, seen to fail with the fix taken out. The tester's script holds.
