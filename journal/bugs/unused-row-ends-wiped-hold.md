# unused-row-ends-wiped-hold

State: fixed. Rank 1.

- **Found by:** a model tester, on the fix of `other-gateway-ends-wiped-hold`. No release has it.
- **How it showed:** A row that had always had a `used` of 0 ended a wiped area's hold, at 125%.
- **Cause:** Every unused row counted for a lost point.
- **Fix:** The witness also has the number of unused rows, and only those beyond it count.
- **Cost:** None.
- **Test:** `tests/bugs/gateway/unused-row-ends-wiped-hold.py`, which failed without the fix.
