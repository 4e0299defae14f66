# owner-column-refused

State: fixed. Rank 2.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** `units.csv` with an `owner` got 422, and so did a `devices.csv` that left out unused columns.
- **Cause:** Each had an older rule of its own against misspelt columns.
- **Fix:** Both rules are gone. A misspelt column has no reason to pass, and the message names the one that is missing.
- **Cost:** None.
- **Test:** `tests/bugs/inputs/owner-column-refused.py`.
