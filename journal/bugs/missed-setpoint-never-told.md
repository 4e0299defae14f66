# missed-setpoint-never-told

State: fixed. Rank 3.

- **Found by:** a model tester, on 0.4.0.
- **How it showed:** After three missed setpoints the registry has an alarm, and the area's log, status and `/health` have none.
- **Cause:** The area never reads the registry's findings.
- **Fix:** The active copy shows that finding, and a fallback that is cut down, as the warning `plant`. It fails `/health` and sets the gateway's `trouble`, but has no bearing on a handover. Findings about the enrolment aren't passed on, since they may stand for good.
- **Cost:** None.
- **Test:** `tests/bugs/reports/missed-setpoint-never-told.py`.
