# revoked-intermediate-still-trusted

State: open. Rank 2.

- **Found by:** a model tester.
- **How it showed:** A source under a revoked intermediate was accepted, if the intermediate was in the authority's file and the source sent only its own certificate. So was a master.
- **Cause:** Every certificate in that file was trusted, and only those that a peer sent were looked up in the lists.
- **Fix:** One is in `journal/alternatives/gateway-fixes.patch`. It was not checked in time.
- **Test:** `tests/bugs/gateway/revoked-intermediate-still-trusted.py`, an expected failure.
