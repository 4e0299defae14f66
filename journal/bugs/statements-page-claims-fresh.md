# statements-page-claims-fresh

State: fixed. Rank 2.

- **Found by:** a model tester, on 0.4.0.
- **How it showed:** The page said "Updated" every 5 s over figures that it had read once, even with the console stopped.
- **Cause:** Every return of a view counted as new data.
- **Fix:** A view that reads once gives that time. An area's meter chart no longer outlives a failed read.
- **Cost:** None.
- **Test:** `tests/bugs/reports/statements-page-claims-fresh.py`, which failed without the fix.
