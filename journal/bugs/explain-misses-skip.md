# explain-misses-skip

State: fixed. Rank 3.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** After a skipped cycle the console showed the area as holding, and `explain` gave no cause.
- **Cause:** It looked only for the area's own fallbacks.
- **Fix:** It also prints the last skip, with its cause.
- **Cost:** None.
- **Test:** `tests/bugs/reports/explain-misses-skip.py`, seen to fail without the fix.
