# refused-spike-voids-period

State: fixed. Rank 2.

- **Found by:** a model tester, on `c7389557`.
- **How it showed:** A gateway's spike left a period unpaid, though the operator then sent a right row for every second.
- **Cause:** Only a row with the spike's date replaced it. That has nanoseconds, and was shown nowhere.
- **Fix:** A wild row gives way once the rows on both sides of it have been delivered since. The timeline also names its date, for a
  correction with fewer rows.
- **Cost:** An event for each call with a new wild row.
- **Test:** `tests/bugs/payments/refused-spike-voids-period.py`, which failed without the fix.
