# edited-schedule-misreports-flows

State: fixed. Rank 2.

- **Found by:** a model tester, with a script on the released program.
- **How it showed:** 114 MW were drawn over a line of 100 MVA. `flows.csv` had 94.8, and no overload was listed.
- **Cause:** An edited schedule kept the flows and the findings of the solve before it.
- **Fix:** Each period gets a power flow in which the generators take up the difference. The flows, voltages, violations and congested lines come from that, and the alarms about room from [the audit](../audit-of-room.md).
- **Cost:** A power flow and an audit of the intact grid for each period of an edit.
- **Left:** Its contingencies still count as unchecked, and say so. The desk's files are those of the solve. So are the flows of later periods, [if the deadline is too near](../late-changes.md#slow-cores).
- **Test:** `tests/bugs/schedules/edited-schedule-misreports-flows.py`.
- **Its script's set-up:** Under load a solve sometimes ended before the script's next withdrawal, so that nothing was edited, and it had no verdict. Its scheduler is now 0.3 s away, and it plays another cycle if that happens all the same. The first cycle that was edited decides, by the same check.
