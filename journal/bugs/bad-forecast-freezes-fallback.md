# bad-forecast-freezes-fallback

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** After a restart with a bad forecast, new readings were ignored, and an old fallback was published.
- **Cause:** With no valid set of files there was no meter either.
- **Fix:** The saved forecast stays in force. With none, the meter is read alone and declared.
- **Cost:** With no valid model, only the registry's limits catch a reading in kW.
- **Test:** `crates/area/src/runner/tests/in_force.rs`, `the_meter_counts_though_no_forecast_has_ever_been_good` and `a_restart_after_any_refused_file_finds_the_same_inputs_in_force`. Both failed with the fix taken out.
