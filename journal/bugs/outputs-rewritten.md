# outputs-rewritten

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** After a new input and a restart, the files of one schedule ID moved a generator by 6.77 MW and overloaded a branch.
- **Cause:** A scheduler that had not just made the schedule solved the grid again, with its present inputs.
- **Fix:** The schedule holds the grid's outputs, flows and prices, under its ID, and both schedulers write their files from it. Only schedulers can read that part.
- **Cost:** Schedule format 3. It is larger by about 4 bytes for each value in the files. Past 32 MB only the publisher has the files.
- **Test:** `crates/scheduler/tests/process/main.rs`, `a_schedules_outputs_do_not_depend_on_later_inputs`. Seen to fail without the fix.
