# successor-undoes-meter-correction

State: fixed. Rank 1.

- **Found by:** a model tester, on `c7389557`.
- **How it showed:** Both copies got a wrong row, and only the active one its correction. After a takeover, the payment went from 4 to 0.
- **Cause:** The successor sent its unsent row with its new stamp, which let it correct.
- **Fix:** Each row carries when it was accepted, and the one that was accepted last stands, whoever sends it ([the
  design](../meter-readings.md)).
- **Cost:** A date more in each row.
- **Test:** `tests/bugs/payments/successor-undoes-meter-correction.py`, which failed without the fix.
