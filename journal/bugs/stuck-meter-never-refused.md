# stuck-meter-never-refused

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A meter that sent the same row for three hours was still the fallback, with no warning.
- **Cause:** A cache answered before the row's age was looked at.
- **Fix:** The age is looked at first.
- **Cost:** None.
- **Test:** `tests/bugs/orders/stuck-meter-never-refused.py`, which shows the bug on `0e0760a`.
