# scheduler-metrics-show-old-schedule

State: open. Rank 3.

- **Found by:** a model tester, on 0.4.0.
- **How it showed:** A scheduler's metrics showed no overload after the other had published one.
- **Cause:** Each records only what it publishes itself.
- **Fix:** None was tried.
- **Cost:** None.
- **Test:** `tests/bugs/reports/scheduler-metrics-show-old-schedule.py`, an expected failure.
