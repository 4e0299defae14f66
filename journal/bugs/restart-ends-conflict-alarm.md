# restart-ends-conflict-alarm

State: fixed. Rank 2.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** A list got 409, and the area was restarted. `/health` passed, and the battery that was out got orders.
- **Cause:** The alarm was only in memory, and any 200 for that file ended it.
- **Fix:** A conflict is a fact of the index, which copies exchange. Only a higher accepted revision ends it.
- **Cost:** One sync for each 409.
- **Test:** `a_conflict_outlasts_restarts_retries_and_moves_until_a_higher_revision`, and `tests/bugs/deliveries/restart-ends-conflict-alarm.py`.
