# scheduler-metrics-show-old-schedule

State: fixed. Rank 3.

- **Found by:** a model tester, on 0.4.0.
- **How it showed:** A scheduler's metrics showed no overload after the other had published one.
- **Cause:** Each records only what it publishes itself.
- **Fix:** Each records the last schedule, whoever made it. Schedules' findings gain `stored_energy_spent` for that, and `publish_seconds` is by the registry's record. `penalty` is served, and the manual has the counters' names with `_total`.
- **Cost:** A scheduler with `metrics` and no `outputs` now fetches the other's schedules.
- **Test:** `tests/bugs/reports/scheduler-metrics-show-old-schedule.py`, and `manuals-metrics-are-served.py` beside it.
