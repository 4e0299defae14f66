# tools-ignore-live-lists

State: fixed. Rank 3.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** On a live area's folder, `validate` passed a bad `switching.csv`, and `dispatch` used 32 devices that were out of
  service.
- **Cause:** Only a running area read the two lists.
- **Fix:** `validate`, `summarize`, `check`, `dispatch` and `explain` read them with the area's own code.
- **Cost:** A summary that was made beside such lists must be made again. Ties and gateways' points aren't in the folder, and don't count.
- **Test:** `tests/bugs/networks/tools-ignore-live-lists.py`, which failed without the fix.
