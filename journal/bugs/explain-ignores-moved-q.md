# explain-ignores-moved-q

State: fixed. Rank 3.

- **Found by:** a model tester, with a script on the released program.
- **How it showed:** An area that was moved by 7.4 Mvar was said to be "left on its plan".
- **Cause:** `explain` read only P.
- **Fix:** It gives the largest move of Q too. It doesn't say which limit called for that.
- **Cost:** None.
- **Test:** `tests/bugs/reports/explain-ignores-moved-q.py`.
