# scheduler-keeps-lost-outputs

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** After the registry lost cycles, the scheduler published them anew and kept the lost ones' files.
- **Cause:** It wrote only cycles above the last that it had written.
- **Fix:** It follows the last cycle's number and schedule ID, whichever way they change.
- **Cost:** None.
- **Test:** `tests/bugs/schedules/scheduler-keeps-lost-outputs.py`, which shows the bug on `0e0760a`.
