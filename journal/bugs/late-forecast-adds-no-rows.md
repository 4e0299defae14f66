# late-forecast-adds-no-rows

State: open. Rank 2.

- **Found by:** reading the schedulers' deliveries. A model then wrote the tests.
- **How it showed:** Forecast 2 waited at a scheduler that was cut off, and forecast 3, which starts a period later, went to the other. The first period then had forecast 1's load. In order it has forecast 2's. A restored registry does the same, since it gets back only the last forecast.
- **Cause:** Dropped rows come from the registry's history, and the registry takes no revision below the one that stands.
- **Mended so far:** The overtaken forecast got 200 and raised no alarm. It now gets 409 and an alarm, unless the higher ones have all of its rows from the present cycle on. The restore raises no alarm.
- **Rejected:** To deliver the lower forecast as an amendment, and then the higher one again. A gate between the two would use the lower. To deliver a merged file was rejected too, since a revision would then have bytes that its sender never sent, and would take the number of a person's correction.
- **The fix needs** a set of forecasts in the ledger in place of one, which changes its format.
- **Until then:** Send every forecast to both schedulers, and start it with the open cycle. After a restore, deliver a whole one.
- **Test:** Two expected failures in `crates/scheduler/src/deliveries/histories/forecasts.rs`, and `an_overtaken_forecast_gets_200_only_if_none_of_its_rows_would_count`, which fails without the mending.
