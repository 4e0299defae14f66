# charger-reading-forgotten

State: open. Rank 2.

- **Found by:** a model tester, on the real programs.
- **How it showed:** A charger was read at the end of its leeway, and the next `charge.csv` lacked it. That file came by a wrong clock, which was set between two processes. Or the charger was taken out of `devices.csv` and put back. A schedule then passed that took it 0.357 MWh behind, of 0.25.
- **Cause:** `Gauges::check` and `take_in` drop its newest reading, so `Charges::at` takes it for one that was never read.
- **Fix:** None tried yet. Remember that it has been read, so that it keeps to its plan with a warning.
- **Cost:** None.
- **Test:** `tests/bugs/area/charger-reading-forgotten.py`, an expected failure.
