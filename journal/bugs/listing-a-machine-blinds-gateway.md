# listing-a-machine-blinds-gateway

State: fixed. Rank 2.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** To list a machine whose address was silent made the outputs invalid for 0.7 to 0.9 s.
- **Cause:** Each look waited until every machine had answered or failed to.
- **Fix:** Only an area's first look waits.
- **Cost:** None.
- **Test:** `tests/bugs/gateway/listing-a-machine-blinds-gateway.py`, which fails on 0.6.0.
