# alarms-vanish-when-silent

State: fixed. Rank 2.

- **Found by:** a model tester, in a browser, on `0e0760a`.
- **How it showed:** While the registry was silent, standing alarms vanished, though the old tiles stayed.
- **Cause:** The page kept the last picture, but not its alarms.
- **Fix:** It keeps both.
- **Cost:** None.
- **Test:** `test_three_paused_replicas_are_an_alarm` in `crates/console/browser/test_alarms.py`, seen to fail without the fix.
