# queued-forecast-takes-later-unit

State: fixed. Rank 1.

- **Found by:** a model tester, on the fix of [queued-forecasts-pass-for-one](queued-forecasts-pass-for-one.md).
- **How it showed:** A forecast, a `devices.csv` in another unit and a forecast in that unit came 2 ms apart. The restated unit was taken for a real change: 127%, with no alarm.
- **Cause:** The overtaken forecast was judged with the folder's newest other files, though those came after it.
- **Fix:** The listener numbers every change. Overtaken files are judged in that order, each with the files that came before it.
- **Cost:** None found. Of two `devices.csv` between two looks, only the last is read, as before.
- **Test:** `tests/bugs/deliveries/queued-forecast-takes-later-unit.py`, and `crates/inbox/tests/unseen.rs`.
