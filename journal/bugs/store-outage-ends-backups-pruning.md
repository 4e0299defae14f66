# store-outage-ends-backups-pruning

State: open. Rank 3.

- **Found by:** a model that tested the fixes of [last copies](../last-copies.md).
- **How it showed:** One backup, over `keep_cycles` after the last, ran while the store was down. That folder was never pruned again.
- **Cause:** It couldn't see that the replica continued the backup, so it set the log aside, and any such log blocks pruning for good.
- **Fix:** None yet.
- **Test:** `tests/bugs/saved/store-outage-ends-backups-pruning.py`.
