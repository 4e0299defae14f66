# explain-says-it-held

State: fixed. Rank 3.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** A fallback failed, and the area moved to the nearest safe exchange. `explain` said that it held. It also printed `can\'t`.
- **Cause:** The sentence was older than `unscheduled` outputs.
- **Fix:** It says that the area didn't follow that schedule, which is all that the registry knows. Quotes are no longer escaped, there or in `status`.
- **Cost:** None.
- **Test:** `tests/bugs/reports/explain-says-it-held.py`, seen to fail without the fix.
