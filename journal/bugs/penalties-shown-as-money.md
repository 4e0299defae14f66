# penalties-shown-as-money

State: fixed. Rank 2.

- **Found by:** a model tester, on 0.4.0.
- **How it showed:** A day whose generation cost 28,808 showed a cost of 617,270, with no word of penalties.
- **Cause:** The page showed the objective.
- **Fix:** It gives the penalties in the cost, and says that the other figures include them.
- **Cost:** The penalty on plan isn't published, so Saved can't be split.
- **Test:** `tests/bugs/reports/penalties-shown-as-money.py`, which failed without the fix.
