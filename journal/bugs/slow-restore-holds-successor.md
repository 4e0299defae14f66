# slow-restore-holds-successor

State: open. Rank 2.

- **Found by:** a model tester. No release has it.
- **How it showed:** A standby was restored with new dates, at 50 ms a file. Its old list conflicted with the active copy's, and as the successor it held, with an alarm.
- **Cause:** A list that comes again just after a restore had been made to count. Any that was written 20 ms after the required files passed for one.
- **Fix:** That time grows with the copy's own pace.
- **Cost:** A quick copy that stalls just before its list can still cause a conflict.
- **Test:** `tests/bugs/deliveries/slow-restore-holds-successor.py`.
- **Left:** A quick restore that stalls just before the list. A model tester's `tests/bugs/deliveries/slow-restore-holds-successor.py --stalled` is an expected failure.
