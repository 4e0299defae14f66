# quick-forecasts-withdraw-outputs

State: open. Rank 1.

- **Found by:** a model tester, on the fix of [queued-forecasts-pass-for-one](queued-forecasts-pass-for-one.md).
- **How it showed:** Two harmless forecasts without the running period were renamed in back to back, at a running area. The period lost its outputs: 150%, with an alarm. With 50 ms between them it doesn't.
- **Cause:** The second replaced the first before the listener could open it. The area knows that it missed one, which may have changed the dropped row.
- **Fix:** None. The first one's bytes are gone, so this can't be told from the case in which it did change the row. The earlier fix stays, since without it that case overloads the line with no alarm.
- **Test:** `tests/bugs/deliveries/quick-forecasts-withdraw-outputs.py`, an expected failure that may hold by chance.
