# rehearsal-gives-up-contingency

State: fixed. Rank 2.

- **Found by:** a model tester, with a script on the released program.
- **How it showed:** A line reached 109.8% after a trip, while the area that could secure it gave nothing. Its summary had come last.
- **Cause:** The rehearsal's concession was kept, and the schedule was held only to the rehearsal's standard.
- **Fix:** [The first period is decided afresh](../first-period-afresh.md) if it is the worse for such a choice.
- **Cost:** One more solve from nothing in each cycle whose first period has such a choice.
- **Test:** `tests/bugs/schedules/rehearsal-gives-up-contingency.py`.
