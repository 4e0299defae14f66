# submit-limits-not-ignored

State: fixed. Rank 3.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A submit with infinite `limits` was refused, though they are said to be ignored.
- **Cause:** They were checked with the other terms.
- **Fix:** The replica drops them before the log.
- **Cost:** None.
- **Test:** `tests/bugs/orders/submit-limits-not-ignored.py`, which shows the bug on `0e0760a`.
