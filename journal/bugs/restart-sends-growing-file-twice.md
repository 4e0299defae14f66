# restart-sends-growing-file-twice

State: fixed. Rank 3.

- **Found by:** a model tester, trying the fix of [`repeated-row-dies-with-restart`](repeated-row-dies-with-restart.md), which caused it. No release had it.
- **How it showed:** An area with a growing meter file of 8,000 rows restarted. The next file came 70 s later, and its correction was still missing after 90 s. It had taken 3 s.
- **Cause:** The last run's repeats waited only 15 s for the next file, however many they were. That file then sent them all again, and its correction queued behind them for the area's allowance of writes.
- **Fix:** They wait a second longer for each row beyond one batch of 2,400. To charge them to the allowance of repeats instead would hold back the next file's repeats, which may be corrections too. We didn't build that.
- **Cost:** If no file follows a restart, a long file's repeats count later: after 94 minutes for 8,000 rows. A file that comes after the wait still sends them again.
- **Test:** `tests/bugs/payments/restart-sends-growing-file-twice.py`, and `a_long_files_repeats_go_once_after_a_restart_whether_or_not_it_comes_again`.
