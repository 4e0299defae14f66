# referee-crashes-on-stores

State: fixed. Rank 3.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** `referee reference` ended in a traceback on areas with unlike stores, and its status of 1 read as a fail.
- **Cause:** The referee didn't clip a battery's plan where it is full or empty, as the manual does. A window then had to close with more energy than the store holds.
- **Fix:** It clips the plan when it reads the area. Any other crash now exits with 2, for no verdict.
- **Cost:** The windows of a stored reference change if the area has such a plan, so make it again.
- **Test:** `tests/bugs/networks/referee-crashes-on-stores.py`, which shows the bug without the fix.
