# second-startdt-sends-no-image

State: fixed. Rank 3.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** After STOPDT and STARTDT, 1 of 22 points came.
- **Cause:** The link didn't tell the station.
- **Fix:** Each start owes everything.
- **Cost:** None.
- **Test:** `tests/bugs/gateway/second-startdt-sends-no-image.py`, which the tester saw fail on `7cef2689`.
