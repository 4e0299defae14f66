# title-with-number-refused

State: open. Rank 3.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** `devices.csv` with the title `Revision,12,,,` is refused as data. `0e0760a` reads it.
- **Cause:** `check_titles` passes over blank required cells.
- **Fix:** Not yet tried.
- **Cost:** None.
- **Test:** `tests/bugs/files/title-with-number-refused.py`. It is an expected failure.
