# mark-keeps-wild-reading

State: fixed. Rank 2.

- **Found by:** a model tester, on the fix of `corrections-wipe-period-between`.
- **How it showed:** A mean in kW left its period unpaid, though its time was sent anew.
- **Cause:** The mark of a whole period passed for the wild row's neighbour.
- **Fix:** Only readings are neighbours.
- **Cost:** None.
- **Test:** `tests/bugs/payments/mark-keeps-wild-reading.py`, which failed on `d2a4b9e0`.
