# queued-readings-are-lost

State: fixed. Rank 1.

- **Found by:** a model tester, on the fix of [queued-forecasts-pass-for-one](queued-forecasts-pass-for-one.md).
- **How it showed:** Five `charge.csv`, each for one store, were renamed in back to back. An empty store was told to give power: 119%, with no alarm, in two runs of three. With 50 ms between them all are taken.
- **Cause:** A file was replaced before the listener could open it. The inbox knew that it had missed one, but the area didn't heed that.
- **Tried:** As for [queued-switch-is-lost](queued-switch-is-lost.md). After a loss, no earlier reading is carried forward for a store that the next file lacks. Nothing counts files during a stop, so a new one that leaves out a battery then counts as a loss.
- **What that left:** A charger's own file that is replaced during a stop, by one with every battery, still goes unnoticed. A schedule then passed that put the charger 0.356 MWh behind its plan, where 0.25 is allowed, with no alarm.
  A charger needs no reading, so a whole file may lack it too.
- **Fix:** Each file is [a document of its own](../area-documents.md). For each store the latest reading stands, and a missing row says nothing.
- **Test:** `each_stores_own_file_counts_after_a_stop` in `crates/area/src/runner/tests/queues.rs`.
