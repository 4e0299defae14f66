# passive-source-blocks-failover

State: fixed. Rank 3.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A server that refused each interrogation was never left for the second address.
- **Cause:** Only a failed link moved on.
- **Fix:** With several addresses, a connection ends after two rounds with no good value.
- **Cost:** None.
- **Test:** `tests/bugs/gateway/passive-source-blocks-failover.py`, which the tester saw fail on `7cef2689`.
