# report-unavailable-took-effect

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** `Report` answered `unavailable`, which means no effect, and its result stood.
- **Cause:** A replica's own retry found a repeat, and the failure of the read that follows was passed on as it was.
- **Fix:** That failure is `unknown`.
- **Cost:** None.
- **Test:** `tests/bugs/orders/report-unavailable-took-effect.py`, which shows the bug on `0e0760a`.
