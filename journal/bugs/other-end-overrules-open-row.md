# other-end-overrules-open-row

State: fixed. Rank 1.

- **Found by:** a model tester, after the points left the files. No release has it.
- **How it showed:** One of a line's two breaker points was invalid, and a row said that the line was open. The other end's point closed it, at 125%.
- **Cause:** A point that gave way was dropped, and nothing spoke for it.
- **Fix:** The row counts in its place, for outages too.
- **Cost:** None.
- **Test:** `tests/bugs/gateway/other-end-overrules-open-row.py`, which failed without the fix.
