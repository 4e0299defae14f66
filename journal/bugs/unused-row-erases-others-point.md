# unused-row-erases-others-point

State: fixed. Rank 1.

- **Found by:** a model tester, on the fix of `moved-gateway-keeps-dropped-point`. No release has it.
- **How it showed:** One gateway had another's breaker with a `used` of 0. When the other died, the open state was erased, at 147%.
- **Cause:** Every repeat of that row counted as dropping the point.
- **Fix:** It counts only until another gateway shows that it still reads the point. Counting just the first broke the earlier fix, since the old name still passed for running.
- **Cost:** A name more for each such point in the journal.
- **Test:** `tests/bugs/gateway/unused-row-erases-others-point.py`, which failed without the fix.
