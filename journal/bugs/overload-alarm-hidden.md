# overload-alarm-hidden

State: fixed. Rank 3.

- **Found by:** a model tester, in a browser, on `0e0760a`.
- **How it showed:** A branch carried 38 MVA on a rating of 8, and the console named only an imbalance.
- **Cause:** A schedule's `overload_mw` is the larger of the two, so the overload can't be read from it.
- **Fix:** Beside a larger imbalance, the overload is taken from the header's congested branches. An angle past its limit isn't listed there, so it shows only as the imbalance's alarm.
- **Cost:** None.
- **Test:** `test_each_violation_is_an_alarm` in `crates/console/browser/test_alarms.py`, seen to fail without the fix.
