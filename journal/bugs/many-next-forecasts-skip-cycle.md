# many-next-forecasts-skip-cycle

State: fixed. Rank 2.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** After 700 forecasts that started with the cycle's second period, the gate missed a deadline of 10 s.
- **Cause:** The gate fetched each from the registry, in search of the first period's row.
- **Fix:** Each scheduler makes that search as forecasts come, and a search ends where the last began. The lineup of forecasts that count could have served too, but it has other bounds, and audits must get the gate's very rows.
- **Cost:** One more fetch for each such forecast. A gate within seconds of a restart still makes the whole search, as do the commands that explain a schedule.
- **Test:** `tests/bugs/deliveries/many-next-forecasts-skip-cycle.py`.
