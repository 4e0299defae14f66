# retired-gateway-holds-restored-pair

State: fixed. Rank 2.

- **Found by:** a model tester, after the points left the files. No release has it.
- **How it showed:** After a restore, a pair whose gateway was long retired had no summary.
- **Cause:** The witnessed move outlasted the last point.
- **Fix:** Dropping the last point is a move that says so.
- **Cost:** None.
- **Test:** `tests/bugs/gateway/retired-gateway-holds-restored-pair.py`, which failed without the fix.
