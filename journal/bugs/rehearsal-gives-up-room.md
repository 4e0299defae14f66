# rehearsal-gives-up-room

State: fixed. Rank 2.

- **Found by:** a model tester, with a script on the released program.
- **How it showed:** A line was filled to 99.8%, and reached 109.2% with the stated miss. With the summaries in another order it kept its room.
- **Cause:** Room that the rehearsal had given up stayed so.
- **Fix:** [The first period is decided afresh](../first-period-afresh.md) if it is the worse for such a choice.
- **Cost:** One more solve from nothing in each cycle whose first period has such a choice.
- **Left:** A lack of room in voltages that the rehearsal couldn't mend is tried again only if it has doubled. Its alarm stands.
- **Test:** `tests/bugs/schedules/rehearsal-gives-up-room.py`.
