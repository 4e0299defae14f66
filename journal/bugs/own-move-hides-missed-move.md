# own-move-hides-missed-move

State: fixed. Rank 1.

- **Found by:** a model tester, after the points left the files. No release has it.
- **How it showed:** A copy that was cut off saw one breaker move after its successor had seen another. It later took over without that one, at 125%.
- **Cause:** One time stood for both histories.
- **Fix:** Moves are ordered by incarnation first.
- **Cost:** None.
- **Test:** `tests/bugs/gateway/own-move-hides-missed-move.py`, which failed without the fix.
