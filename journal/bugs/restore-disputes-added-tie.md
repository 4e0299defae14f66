# restore-disputes-added-tie

State: fixed. Rank 2.

- **Found by:** a model tester, on `d048e761`. The fix of [old-row-overrules-new-tie](old-row-overrules-new-tie.md) caused it, and no release has it.
- **How it showed:** A tie was added and switched after the last backup. The registry was restored 20 minutes later, and `add-tie` was repeated. Both areas repeated the same report, and held for a dispute.
- **Cause:** The repeated order dated the tie, so the reports seemed to be from before it was added.
- **Fix:** A report that the restore may have lost is judged by when its area first had it. One that was already old then still disputes the tie. Letting two reports that agree settle it was rejected: both feeds may have the same old row.
- **Test:** `tests/bugs/orders/restore-disputes-added-tie.py`. The tester's script moved only the replicas' time, so the files did not age. It now moves the areas' clocks too, and still fails without the fix.
