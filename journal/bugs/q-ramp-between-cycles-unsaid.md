# q-ramp-between-cycles-unsaid

State: open. Rank 3.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** A generator's Q stepped by 68 Mvar into a cycle's first period, where 15 were allowed, with no alarm.
- **Cause:** The alarm for ramps in Q compares only periods within one schedule.
- **Tried:** None yet.
- **Test:** `tests/bugs/schedules/q-ramp-between-cycles-unsaid.py`, an expected failure.
