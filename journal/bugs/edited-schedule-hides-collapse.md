# edited-schedule-hides-collapse

State: fixed. Rank 2.

- **Found by:** a model tester, who read the fix of [edited-schedule-misreports-flows](edited-schedule-misreports-flows.md).
- **How it showed:** An edit drew 114 MW over a line that has no power flow for that. `flows.csv` had the unedited 92.8 MVA, and no overload was named.
- **Cause:** A period with no power flow silently stayed as it was solved.
- **Fix:** An alarm names such periods. Their flows and violations are those of the largest share of the edit that has a power flow, found by halving.
- **Cost:** Six more power flows for each such period.
- **Left:** The desk's files and `binding` are still those of the solve, in every edit.
- **Test:** `tests/bugs/schedules/edited-schedule-hides-collapse.py`.
