# agreeing-gateways-leave-tie-disputed

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A tie stayed disputed, though both neighbours' points agreed.
- **Cause:** Each reported every transfer, at its own breaker's time.
- **Fix:** Only the closing side reports. A point that its source confirms as on, after the disputed switch, settles a dispute. See
  [gateway-points](../gateway-points.md).
- **Cost:** None.
- **Test:** `tests/bugs/gateway/agreeing-gateways-leave-tie-disputed.py`, which the tester saw fail on `7cef2689`.
