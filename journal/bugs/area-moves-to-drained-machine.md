# area-moves-to-drained-machine

State: fixed. Rank 3.

- **Found by:** a model tester, who tried [the changes to pools](../pool-tail.md) before their release.
- **How it showed:** `pool drain` said that a machine could be stopped, and areas then came to it. Once it was stopped, they had no copy running until their takeovers.
- **Cause:** The pool had ordered them there, and their handovers were waiting for a schedule. Only a step that had yet to begin heeded a drain, and the drain looked at no orders.
- **Fix:** A handover is given up when its heir's machine is drained. The drain waits until no running area is ordered there.
- **Cost:** A drain may wait for a new copy on that machine to be filled.
- **Test:** `tests/bugs/copies/area-moves-to-drained-machine.py`.
