# secure-label-hides-lost-load

State: open. Rank 3.

- **Found by:** a model tester, on 0.4.0.
- **How it showed:** The console says that an outage would cut buses off, but not which, nor its 34 MW.
- **Cause:** A schedule keeps only the count of splits.
- **Fix:** None was tried.
- **Cost:** None.
- **Test:** `tests/bugs/reports/secure-label-hides-lost-load.py`, an expected failure.
