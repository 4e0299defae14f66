# unscheduled-mark-missing

State: fixed. Rank 3.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** A row that missed the setpoint by 0.452 MW was marked in `now.csv`, and not in `devices.csv`.
- **Cause:** The day's writer never wrote the column.
- **Fix:** It does, for outputs that follow no schedule.
- **Cost:** None.
- **Test:** `tests/bugs/gateway/unscheduled-mark-missing.py`, which fails on 0.6.0.
