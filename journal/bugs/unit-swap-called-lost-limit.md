# unit-swap-called-lost-limit

State: fixed. Rank 1.

- **Found by:** a model tester, on `06cf3ff1`. No release has it.
- **How it showed:** A case stopped a unit with a capability curve, and started its neighbour that had none. It was refused, and the stopped
  unit was scheduled.
- **Cause:** Limits were counted by bus, over the running units alone.
- **Fix:** Units and DC lines whose limits are unchanged are paired off first, in service or not. Only the rest are counted.
- **Cost:** None. A row that is deleted, while one without its limit is added at that bus, still can't be told from a loss.
- **Test:** `tests/bugs/networks/unit-swap-called-lost-limit.py`, which failed without the fix.
