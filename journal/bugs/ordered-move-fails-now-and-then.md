# ordered-move-fails-now-and-then

State: open. Rank 3.

- **Found by:** `tests/bugs/copies/balance-undoes-stop.py`, in one of three runs of the whole suite.
- **How it showed:** After `pool stop`, `pool balance` and `pool start`, a `pool move` exited 1 with "these didn't move". No machine had a fault.
- **Cause:** Not traced, and the logs were not kept. It may come from [the pool's own moves](../pool-tail.md).
- **Tried:** Nothing yet. That script now gives such an order twice, since it only sets the scene. Take that out with the fix.
- **Test:** None.
