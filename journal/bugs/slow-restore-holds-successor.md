# slow-restore-holds-successor

State: open. Rank 2.

- **Found by:** a model tester. No release has it.
- **How it showed:** A standby was restored with new dates, at 50 ms a file. Its old list conflicted with the active copy's, and as the successor it held, with an alarm.
- **Cause:** A list that comes again just after a restore had been made to count. Any that was written 20 ms after the required files passed for one.
- **Fix:** That time grows with the copy's own pace.
- **Cost:** A quick copy that stalls just before its list can still cause a conflict.
- **Test:** `tests/bugs/deliveries/slow-restore-holds-successor.py`.
- **Left:** A restore that stalls just before the list, for which no fix is possible. The script with `--stalled` is an expected failure.
  Take a restore that is whole, after which the battery comes back, and the same empty list reaches only the stopped standby. It leaves the same bytes with the same dates, and there the standby's list is the right one.
  Any time that is allowed for a stall loses such a delivery silently. So they conflict. The alarm begins when the standby starts, and one delivery ends it.
  `a_list_that_trails_a_restore_conflicts_until_one_is_delivered`, in `crates/area/src/station/tests/histories.rs`, plays both.
  On the real program, with the list renamed in as `rsync` does, both left nine files and the same list, with its stamps and the folder's 3 s after the rest.
  No order can be right for both. Idling each battery on which the lists differ would be safe in this script, but not for a load or a switch, and was not built.
