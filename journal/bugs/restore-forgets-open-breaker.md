# restore-forgets-open-breaker

State: fixed. Rank 1.

- **Found by:** a model tester, on `215113ca`.
- **How it showed:** A breaker opened, and its point turned invalid. After a restore of the upgrade's backup, the area had valid outputs at 125%.
- **Cause:** Only `state` and the registry's witness said that the area had points. A restore removes the one, and takes the other back to before them.
- **Fix:** Each copy also keeps its last move beside its key. A start whose record lacks that move counts it as witnessed, so the usual hold and its cures apply.
  It is renumbered into the restored history, or its incarnation would outrank the next ones. Two other ways were weighed, and not built.
  Holding for every point with no good state would bring back [spare-point-holds-wiped-area](spare-point-holds-wiped-area.md). A note at the gateway says nothing while that is down.
- **Cost:** One small file, written at each move. A machine that is set up anew after such a restore has nothing left to go by, and counts as a new area's.
- **Test:** `tests/bugs/gateway/restore-forgets-open-breaker.py`, which failed without the fix.
