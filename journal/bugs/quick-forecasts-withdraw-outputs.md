# quick-forecasts-withdraw-outputs

State: fixed. Rank 1.

- **Found by:** a model tester, on the fix of [queued-forecasts-pass-for-one](queued-forecasts-pass-for-one.md).
- **How it showed:** Two harmless forecasts without the running period were renamed in back to back, at a running area. The period lost its outputs: 150%, with an alarm. With 50 ms between them it doesn't.
- **Cause:** The second replaced the first before the listener could open it. The area knows that it missed one, which may have changed the dropped row.
- **Fix:** A lost forecast raises a warning, and withdraws nothing. The first one's bytes are gone, so this can't be told from the case in which it did change the row.
- **Cost:** That case is open again at a running or paused area, as in 0.4.0.
- **Test:** `tests/bugs/deliveries/quick-forecasts-withdraw-outputs.py`.
