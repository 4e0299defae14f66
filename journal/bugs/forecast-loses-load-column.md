# forecast-loses-load-column

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A forecast that renamed `load` got 200. All loads went flat, and a wrong setpoint passed.
- **Cause:** That column is optional.
- **Fix:** A forecast can't displace one that has the column, while some load follows it.
- **Cost:** For flat loads, deliver a column of ones.
- **Test:** `crates/area/src/runner/tests/in_force.rs`, `a_forecast_cannot_lose_the_column_that_the_loads_follow`. It failed with the fix taken out.
