# fresh-proof-called-damaged

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A plant with a Q(P) curve had less power than its least output. Every proof of its area was called damaged.
- **Cause:** Its most was set to its power, below its least, and a stored day with such a range was refused.
- **Fix:** Such a day opens, for any plant with a curve, since each period's range allows for it. Lowering the least instead made the readers refuse the area.
- **Cost:** None.
- **Test:** Its script, which failed without the fix.
