# store-outage-ends-backups-pruning

State: fixed. Rank 3.

- **Found by:** a model that tested the fixes of [last copies](../last-copies.md).
- **How it showed:** One backup, over `keep_cycles` after the last, ran while the store was down. That folder was never pruned again.
- **Cause:** It couldn't see that the replica continued the backup, so it set the log aside, and any such log blocks pruning for good.
- **Fix:** Each backup looks at the logs that were set aside again, and removes one once it could have replaced it.
- **Cost:** A log that must stay is checked at every backup. An earlier release's log still blocks pruning, since going back needs what it names.
- **Test:** `tests/bugs/saved/store-outage-ends-backups-pruning.py`, which failed without the fix.
