# missing-result-no-alarm

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** An area that never reported on the schedule in force raised no alarm until the next one, 15 minutes later.
- **Cause:** The alarm needed two results owed, since one is owed for a moment after each schedule.
- **Fix:** One is enough, unless it is for a schedule that is under 30 s old.
- **Cost:** None.
- **Test:** `test_one_missing_result_is_an_alarm_once_it_is_due` in `crates/console/browser/test_surroundings.py`, seen to fail without the fix.
