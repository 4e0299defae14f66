# charger-reading-forgotten

State: fixed. Rank 2.

- **Found by:** a model tester, on the real programs.
- **How it showed:** A charger was read at the end of its leeway, and the next `charge.csv` lacked it. That file came by a wrong clock, which was set between two processes. Or the charger was taken out of `devices.csv` and put back. A schedule then passed that took it 0.357 MWh behind, of 0.25.
- **Cause:** `Gauges::check` and `take_in` drop its newest reading, so `Charges::at` takes it for one that was never read.
- **Fix:** The saved record names each store that has ever been read. Such a charger keeps to its plan, with a warning, while it has no usable reading. A damaged record had the same effect, and now counts as naming them all.
- **Cost:** `readings` is version 2, and keeps the ids of stores that have gone. If it is damaged, every charger keeps to its plan until it is read, as after a loss of `state`.
- **Test:** `a_charger_whose_reading_is_gone_does_not_count_as_never_read` in `crates/area/src/runner/tests/remembered.rs`, seen to fail without the fix. `tests/bugs/outputs/charger-reading-forgotten.py` now holds.
