# put-accepts-moved-branch

State: open. Rank 3.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A network that moved a row of `switching.csv` got 200, and the area then withdrew its outputs.
- **Cause:** Pins were checked after the answer.
- **Fix:** Partly. The inbox now refuses a network that moves a row of `switching.csv` or `outages.csv`. A tie or a gateway's point is still
  checked afterwards, since a network in the folder must enter before their files can be mended. That needs a check for sent files alone.
- **Cost:** None.
- **Test:** `tests/bugs/networks/put-accepts-moved-branch.py`. With `--tie` it is an expected failure.
