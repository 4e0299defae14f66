# queued-readings-are-lost

State: open. Rank 1.

- **Found by:** a model tester, on the fix of [queued-forecasts-pass-for-one](queued-forecasts-pass-for-one.md).
- **How it showed:** Five `charge.csv`, each for one store, were renamed in back to back. An empty store was told to give power: 119%, with no alarm, in two runs of three. With 50 ms between them all are taken.
- **Cause:** A file was replaced before the listener could open it. The inbox knew that it had missed one, but the area didn't heed that.
- **Fix:** As for [queued-switch-is-lost](queued-switch-is-lost.md). After a loss, no earlier reading is carried forward for a store that the next file lacks. Nothing counts files during a stop, so a new one that leaves out a battery then counts as a loss.
- **Cost:** Such a store is idle until it is read, even in a period that counted on it. Whole files cost nothing.
- **Left:** A charger's own file that is replaced during a stop, by one with every battery, still goes unnoticed. A schedule then passed that put the charger 0.356 MWh behind its plan, where 0.25 is allowed, with no alarm.
  A charger needs no reading, so a whole file may lack it too.
- **Test:** `tests/bugs/deliveries/queued-readings-are-lost.py`, also with `--paused` and `--stopped`, and `crates/area/src/station/tests/losses.rs`. With `--charger` it is an expected failure.
