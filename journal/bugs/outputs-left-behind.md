# outputs-left-behind

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A scheduler that came back kept the files of an earlier schedule.
- **Cause:** It tried once to solve the last schedule again, with a forecast that no longer covered it.
- **Fix:** As for [outputs-rewritten](outputs-rewritten.md). Writing is tried until it works, and older files are removed meanwhile, and after a skip.
- **Cost:** After a skipped cycle there are no files.
- **Test:** `crates/scheduler/tests/process/main.rs`, `a_schedules_outputs_do_not_depend_on_later_inputs`. Seen to fail without the fix.
