# one-fallback-leaves-hours-insecure

State: fixed. Rank 2.

- **Found by:** a model tester, with a script on the released program.
- **How it showed:** On 520 buses an area missed one gate, and the next seven cycles left their first period at 110.1% after a trip.
- **Cause:** Concessions were carried from cycle to cycle, and decided afresh only two hours ahead.
- **Fix:** [The first period is decided afresh](../first-period-afresh.md) if it is the worse for such a choice.
- **Cost:** One more solve from nothing in each cycle whose first period has such a choice.
- **Test:** `tests/bugs/schedules/one-fallback-leaves-hours-insecure.py`.
