# full-disk-keeps-old-schedule

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** On a full disk `now.csv` was emptied, but the other files and the API kept 96 wrong setpoints, with no alarm.
- **Cause:** A failure to write `running.csv` returned before the rest.
- **Fix:** Each file is tried, and removed if it can't be replaced. The API then says to hold.
- **Cost:** None.
- **Test:** `a_file_that_cannot_be_written_leaves_no_other_wrong` in `crates/area/src/runner/tests/live.rs`, seen to fail with the fix taken out.
