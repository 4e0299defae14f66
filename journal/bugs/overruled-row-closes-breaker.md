# overruled-row-closes-breaker

State: fixed. Rank 1.

- **Found by:** a model tester, on the fix of `dead-link-overrules-later-row`. No release has it.
- **How it showed:** A valid point overruled a closed row for 20 s, and then turned invalid. The row won, at 125%.
- **Cause:** A state counted only from when it was last sent.
- **Fix:** A row that closes a branch while the point is vouched for has an unknown order, so the area holds. One that opens it still wins.
- **Cost:** One more delivery.
- **Test:** `tests/bugs/gateway/overruled-row-closes-breaker.py`, which failed without the fix.
