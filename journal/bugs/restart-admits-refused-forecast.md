# restart-admits-refused-forecast

State: fixed. Rank 3.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A forecast that came a cycle early was refused, and was in force after a restart.
- **Cause:** With no cycle known, it was admitted by the clock.
- **Fix:** Until the cycle is known, a forecast must have the next period if the one in force does.
- **Cost:** None.
- **Test:** `tests/bugs/deliveries/restart-admits-refused-forecast.py`.
