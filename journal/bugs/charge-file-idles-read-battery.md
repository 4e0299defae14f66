# charge-file-idles-read-battery

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A `charge.csv` for one battery idled another that had a point, for up to 5 minutes.
- **Cause:** A store needed a row in the file in force.
- **Fix:** In a live exchange, a store that has a point keeps its newest reading, which the journal already had. Charges still pass through
  the file, and in a trial the row returns only with the next change or cycle.
- **Cost:** None.
- **Test:** `tests/bugs/gateway/charge-file-idles-read-battery.py`, which the tester saw fail on `7cef2689`.
