# new-price-drops-forecast-rows

State: fixed. Rank 2.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** After a long forecast, a new price and a short forecast, the next cycle was on fallback.
- **Cause:** Any new model file counted as a change of units.
- **Fix:** A forecast's rows count while its basis has the devices' figures that are in force.
- **Cost:** After a restart, an older model is read once.
- **Test:** `a_long_forecast_outlasts_any_model_that_keeps_its_figures`, and `tests/bugs/deliveries/new-price-drops-forecast-rows.py`.
