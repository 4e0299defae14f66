# correction-from-gateways-file-ignored

State: fixed. Rank 1.

- **Found by:** a model tester, on the fix of [standby-gateway-undoes-correction](standby-gateway-undoes-correction.md). No release has it.
- **How it showed:** A correction that was made by editing the area's own `meter.csv` was accepted, and changed nothing.
- **Cause:** It kept the column that marks a gateway's file, so its rows were dated as samples.
- **Fix:** That column's title holds a digest of the rows, so any edit voids it.
- **Cost:** None.
- **Test:** `tests/bugs/payments/correction-from-gateways-file-ignored.py`, which failed before the fix.
