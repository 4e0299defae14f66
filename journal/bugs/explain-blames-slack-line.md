# explain-blames-slack-line

State: fixed. Rank 3.

- **Found by:** a model tester, on 0.4.0.
- **How it showed:** `explain` named a line at 91% as a limit, though a larger one changed nothing.
- **Cause:** A barrier prices limits that are only near.
- **Fix:** A limit is named only within 1% of a rating, or 0.001 pu.
- **Cost:** None.
- **Test:** `tests/bugs/reports/explain-blames-slack-line.py`, which failed without the fix.
