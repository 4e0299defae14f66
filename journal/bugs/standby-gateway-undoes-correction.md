# standby-gateway-undoes-correction

State: fixed. Rank 1.

- **Found by:** a model tester, on `215113ca`.
- **How it showed:** A stuck meter's period was sent whole, and paid 70.98. The other machine's gateway then delivered its backlog, and the statement went back to 1.11.
- **Cause:** A gateway's samples were dated by their arrival.
- **Fix:** A gateway's file has a column that says so, and [each sample is as old as its own date](../meter-readings.md#which-row-stands).
- **Cost:** None.
- **Test:** `tests/bugs/payments/standby-gateway-undoes-correction.py`, which fails on `215113ca`.
