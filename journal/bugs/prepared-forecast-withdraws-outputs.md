# prepared-forecast-withdraws-outputs

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A forecast that was written 7 hours earlier was renamed in, and was at once too old: 140%.
- **Cause:** A file aged from its time of modification.
- **Fix:** One that is seen to come ages from then.
- **Cost:** None.
- **Test:** `tests/bugs/deliveries/prepared-forecast-withdraws-outputs.py`.
