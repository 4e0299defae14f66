# room-omits-unused-energy

State: open. Rank 2.

- **Found by:** a model tester, on `ad34b455`.
- **How it showed:** With six generated areas, `room_less_mw` was 0 in all 576 rows of `areas.csv`. A linear program on the same summaries found 65 MWh less import, in all periods at once. `room_more_mw` gave 204 MWh of 347.
- **Cause:** Room moves P with every energy column as scheduled, and those seem to book little more than the schedule uses. So charged stores add nothing. `reach_less_mw` errs the other way, and gave 6.4 MW where the set allowed 0.72.
- **Fix:** None. The true figure needs a linear program over the day for each area, or for each area and period, and the report is made on the way to publishing. It could be made afterwards, outside the schedule's ID.
- **Cost:** The desk may think that nothing is left. The room that it is shown is always there.
- **Test:** Its script, in which two generated areas show 0 MWh of 26.8. One on a summary with a single energy column didn't show it, since the solve spreads that column's spare energy over the day. So the cause is surer for real summaries' poles than in general.
