# console-hides-newest-results

State: fixed. Rank 3.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** An area that had been down for 24 cycles reported the newest first. Its page left out the newest results.
- **Cause:** The page listed the last 20 to arrive.
- **Fix:** It lists those of the 20 cycles up to the area's newest result, by cycle.
- **Cost:** None.
- **Test:** `tests/bugs/reports/console-hides-newest-results.py`, seen to fail without the fix.
