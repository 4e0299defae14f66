# gateway-invalid-at-handover

State: fixed. Rank 3.

- **Found by:** a model, in testing the pool.
- **How it showed:** A gateway showed invalid outputs for 0.1 to 0.8 s at each handover.
- **Cause:** It dropped the old copy's answer before the successor had given one.
- **Fix:** It keeps that answer within its lease, for as long as that copy's files stand.
- **Cost:** None.
- **Test:** `tests/bugs/gateway/gateway-follows-pool.py`.
