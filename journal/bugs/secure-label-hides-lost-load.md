# secure-label-hides-lost-load

State: fixed. Rank 3.

- **Found by:** a model tester, on 0.4.0.
- **How it showed:** The console says that an outage would cut buses off, but not which, nor its 34 MW.
- **Cause:** A schedule keeps only the count of splits.
- **Fix:** Its findings, which areas and operators can't read, keep the ten with most load. The label names the first, and the page lists them. Both tables of outages say when they are cut short.
- **Cost:** None.
- **Test:** `tests/bugs/reports/secure-label-hides-lost-load.py`.
