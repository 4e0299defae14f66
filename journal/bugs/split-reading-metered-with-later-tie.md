# split-reading-metered-with-later-tie

State: fixed. Rank 2.

- **Found by:** a model tester, on `c7389557`.
- **How it showed:** A declaration that wasn't `whole` came after a switch. The statement had 2.5 MW for a reading of 1.5.
- **Cause:** The accounts took the area's present exchange.
- **Fix:** They add the sections that it fed when the meter was read.
- **Cost:** None.
- **Test:** `tests/bugs/payments/split-reading-metered-with-later-tie.py`, which failed without the fix.
