# restored-folder-undoes-delivery

State: fixed. Rank 2.

- **Found by:** a model tester, with random faults, on the fix of [standby-has-other-grid](standby-has-other-grid.md).
- **How it showed:** An acknowledged outage left force with no alarm, in two ways. A backup of the folder held a list that had been overtaken before the registry had it. Or the folder was emptied and refilled,
  between two looks, from a backup with no such list. In a third case, a return to a former list that only one scheduler had was dropped quietly when that lost its state.
- **Cause:** Only the registry's former contents counted as old. Only a removal that was seen counted as emptying the folder. A former content in a new state always counted as plainly old.
- **First fix:** A receipt keeps its folder's last 32 contents. A folder whose needed files have all changed hasn't stayed. A former file that came after the rest of its folder raises an alarm.
- **Its cost:** Old files that are copied in with new dates while the scheduler runs still count, since that is how a file is delivered again.
- **Test:** The last two in `crates/scheduler/src/deliveries/receipt/tests.rs`, and `a_folder_that_is_refilled_between_two_looks_loses_no_list` in `crates/inbox/tests`.
- **Shown again** by a model tester, on `7cef2689`: `cp -r` of an old folder over a running scheduler's put 127 MVA on a line that was out. Any file that was seen to come was a delivery.
- **Fix:** A list that is written in place loses no rows. If all the required files are written in place together, the folder counts as copied, and a former content in it conflicts.
- **Cost:** A file that is written in place waits another 0.1 s. A scheduler that gets no inotify instance goes by its folder's [mark](../folder-evidence.md).
- **Test:** `tests/bugs/deliveries/restored-folder-undoes-delivery.py`.
- **Since 0.6.0:** Inputs are [numbered documents](../documents.md), so that fix and its Rust tests are gone. `crates/documents/tests` and `crates/scheduler/tests/process/deliveries.rs` test what replaced them.
