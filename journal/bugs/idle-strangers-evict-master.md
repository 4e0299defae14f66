# idle-strangers-evict-master

State: fixed. Rank 3.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** 31 idle connections closed one of a control room's two.
- **Cause:** The largest party gave way, busy or not.
- **Fix:** On this port, a party with an idle connection gives way first.
- **Cost:** None.
- **Test:** `tests/bugs/gateway/idle-strangers-evict-master.py`, which the tester saw fail on `7cef2689`.
