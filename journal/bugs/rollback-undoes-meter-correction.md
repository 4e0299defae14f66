# rollback-undoes-meter-correction

State: fixed. Rank 1.

- **Found by:** a model tester, on `c7389557`.
- **How it showed:** A wrong row came in a cut, and was corrected later. After `state` was rolled back, the payment went from 4 to 0.
- **Cause:** Any row that the active copy sent replaced the registry's.
- **Fix:** Each row carries when it was accepted, and the one that was accepted last stands, whoever sends it ([the
  design](../meter-readings.md)).
- **Cost:** A date more in each row.
- **Test:** `tests/bugs/payments/rollback-undoes-meter-correction.py`, which failed without the fix.
