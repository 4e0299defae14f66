# queued-forecast-takes-later-unit

State: fixed. Rank 1.

- **Found by:** a model tester, on the fix of [queued-forecasts-pass-for-one](queued-forecasts-pass-for-one.md).
- **How it showed:** A forecast, a `devices.csv` in another unit and a forecast in that unit came 2 ms apart. The restated unit was taken for a real change: 127%, with no alarm.
- **Cause:** The overtaken forecast was judged with the folder's newest other files, though those came after it.
- **Tried:** The listener numbers every change. Overtaken files are judged in that order, each with the files that came before it.
- **Fix:** A backlog of [documents](../area-documents.md) is judged in rounds that end together, so an earlier forecast keeps the earlier figures.
- **Test:** `a_queued_forecast_keeps_its_unit_when_the_next_has_another` in `crates/area/src/runner/tests/queues.rs`.
