# room-outranks-security-for-good

State: fixed. Rank 2.

- **Found by:** a model tester, with a script on the released program.
- **How it showed:** On 520 buses, after one cycle in which a trip couldn't be secured, every later cycle kept room in place of security: 118.0%, against 84.7%.
- **Cause:** The solve with no margins was skipped if the last cycle had left that contingency unsecured, which renewed itself.
- **Fix:** [The first period is decided afresh](../first-period-afresh.md) if it is the worse for such a choice.
- **Cost:** One more solve from nothing in each cycle whose first period has such a choice.
- **Test:** `tests/bugs/schedules/room-outranks-security-for-good.py`.
