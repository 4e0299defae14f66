# spare-point-holds-wiped-area

State: fixed. Rank 2.

- **Found by:** a model tester, on the fix of `wipe-forgets-open-breaker`. No release has it.
- **How it showed:** A point that had never had a good state held a wiped area for good.
- **Cause:** It waited for every listed point.
- **Fix:** That of [other-gateway-ends-wiped-hold](other-gateway-ends-wiped-hold.md).
- **Cost:** None.
- **Test:** `tests/bugs/gateway/spare-point-holds-wiped-area.py`, which failed without the fix.
