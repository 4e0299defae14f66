# failed-period-shows-no-shortfall

State: open. Rank 3.

- **Found by:** a model tester. `0e0760a` has it too.
- **How it showed:** A period's result says `failed`, 0.710 MW short, and its line is at 161%. `flexgate_area_shortfall_mw` is 0, there is no `alarm` and `/health` is ok. The same overload a moment after a pass sets all three.
- **Cause:** The gauge is the alarm's shortfall. When a proof can't carry a schedule, the area takes `Orders::hold`, which has no schedule. `Course::review` never judges such orders, so they have no shortfall and raise no alarm.
- **Fix:** None was tried, for lack of time. Copying the result's figure to the gauge would leave it wrong once the input changes. The orders must keep the failed schedule, and be judged again as those that passed are. That changes when alarms are raised and recorded, which the check for a rollback reads.
- **Cost:** None.
- **Test:** `tests/bugs/area/failed-period-shows-no-shortfall.py`, which is expected to fail.
