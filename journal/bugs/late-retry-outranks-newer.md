# late-retry-outranks-newer

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A transfer to the standby was held up until after the next list. The successor used it, at 124%.
- **Cause:** It was dated by its arrival.
- **Fix:** In [the delivery log](../deliveries.md) it spans from its stamp to its arrival, so it conflicts with what came between.
- **Cost:** A successor holds until that file is delivered again.
- **Test:** `tests/bugs/deliveries/late-retry-outranks-newer.py`.
