# explain-ignores-trial

State: fixed. Rank 3.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** With `trial = true`, `explain` left out a battery that the area's summary used.
- **Cause:** It made the day as a live area would, so a reading dated at the cycle's start was in the future.
- **Fix:** It reads `trial`, as the area does.
- **Cost:** None.
- **Test:** `tests/bugs/reports/explain-ignores-trial.py`, seen to fail without the fix.
