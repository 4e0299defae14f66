# refused-forecasts-delay-outage

State: fixed. Rank 2.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** After 16 refused forecasts of 13 MiB, an outage took 4.4 s.
- **Cause:** Each was parsed again before the round that had the list.
- **Fix:** They are judged again on the side, as in [long-meter-file-delays-outage](long-meter-file-delays-outage.md). A new model still waits for them, since it may need one.
- **Cost:** None.
- **Test:** `a_large_forecast_that_was_refused_counts_once_its_devices_come`, and `tests/bugs/deliveries/refused-forecasts-delay-outage.py`.
