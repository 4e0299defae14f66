# put-accepts-moved-branch

State: fixed. Rank 3.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A network that moved a row of `switching.csv` got 200, and the area then withdrew its outputs.
- **Cause:** Pins were checked after the answer.
- **Fix:** The inbox refuses a network that moves a row of `switching.csv` or `outages.csv`. One that is sent is also refused if it moves a tie, a breaker or an outage point.
- **Cost:** Such a network must go through the folder, unless the reference first gets a name that fits both files.
- **Test:** `tests/bugs/networks/put-accepts-moved-branch.py`, also with `--tie`. Both failed without the fix.
