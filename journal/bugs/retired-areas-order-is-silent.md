# retired-areas-order-is-silent

State: open. Rank 3.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** An order for a retired area was accepted, had no effect, and raised no alarm.
- **Cause:** Not traced. `interfaces.csv` still lists the area, so the file is valid, but the schedule has no part for it.
- **Tried:** None yet.
- **Test:** `tests/bugs/reports/retired-areas-order-is-silent.py`, an expected failure.
