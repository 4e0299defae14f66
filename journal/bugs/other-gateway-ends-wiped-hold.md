# other-gateway-ends-wiped-hold

State: fixed. Rank 1.

- **Found by:** a model tester, on the fix of `wipe-forgets-open-breaker`. No release has it.
- **How it showed:** With two gateways that read different points, either ended a wiped area's hold. An open breaker was forgotten, at 125%.
- **Cause:** Only one gateway's list was checked.
- **Fix:** The witness has the number and a digest of the points that were read. Those must be confirmed, or as many confirmed or set to a `used` of 0.
- **Cost:** A count can't tell which points a changed points file accounts for.
- **Test:** `tests/bugs/gateway/other-gateway-ends-wiped-hold.py`, which failed without the fix.
