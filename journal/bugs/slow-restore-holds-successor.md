# slow-restore-holds-successor

State: fixed. Rank 2.

- **Found by:** a model tester.
- **How it showed:** A standby was restored with new dates, at 50 ms a file. Its old list conflicted with the active copy's, and as the successor it held, with an alarm.
- **Cause:** A list that came again just after a restore had been made to count. Any that was written 20 ms after the required files passed for one.
- **First fix:** That time grew with the copy's own pace. It left a restore that stalls just before the list, for which no fix was possible with plain names.
  Take a restore that is whole, after which the battery comes back, and the same empty list reaches only the stopped standby. On the real program both left the same bytes with the same dates, and there the standby's list is the right one.
- **Fix:** [The copies exchange numbered documents](../pair-documents.md). A restore brings only old revisions, however long it takes, so the two cases no longer look alike.
- **Cost:** A feed that writes to the folder must number its files.
- **Test:** `tests/bugs/deliveries/slow-restore-holds-successor.py`, also with `--stalled`, and `a_restore_that_gives_its_list_the_latest_date_undoes_nothing_and_holds_no_successor` in `crates/area/src/runner/tests/pair/numbered.rs`.
