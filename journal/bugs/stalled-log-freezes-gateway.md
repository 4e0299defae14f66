# stalled-log-freezes-gateway

State: fixed. Rank 1.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** A gateway whose log's collector hung kept replaced rows valid, with its link up, for 33 s.
- **Cause:** It has one thread, and logged by blocking writes under its hub's lock.
- **Fix:** That of [stalled-log-freezes-outputs](stalled-log-freezes-outputs.md).
- **Cost:** The same.
- **Test:** `tests/bugs/gateway/stalled-log-freezes-gateway.py`, with c104 as the master.
