# future-charge-while-down

State: fixed. Rank 1.

- **Found by:** a model tester, on the first fixes to the area. `0e0760a` has it too.
- **How it showed:** A reading dated 10 minutes ahead came while the area was down. It counted as of the restart, and a period passed for 0.258 MWh of 0.117.
- **Cause:** A file's arrival was when the area first saw it.
- **Fix:** One that is found at a start came at its own time, and no earlier than the last.
- **Cost:** If that time is over a minute slow, the batteries idle until the next file.
- **Test:** `a_reading_that_came_while_it_was_down_is_judged_as_of_then` in `crates/area/src/runner/tests/clocks.rs`, seen to fail with the fix taken out. The tester's script holds.
