# missed-setpoint-never-told

State: open. Rank 3.

- **Found by:** a model tester, on 0.4.0.
- **How it showed:** After three missed setpoints the registry has an alarm, and the area's log, status and `/health` have none.
- **Cause:** The area never reads the registry's findings.
- **Fix:** None was tried.
- **Cost:** None.
- **Test:** `tests/bugs/reports/missed-setpoint-never-told.py`, an expected failure.
