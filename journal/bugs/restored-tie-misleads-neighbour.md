# restored-tie-misleads-neighbour

State: fixed. Rank 1.

- **Found by:** a model tester, on `215113ca`.
- **How it showed:** A tie switched after the backup. After the restore, one neighbour started a gate before the one that had reported it, and passed a schedule with its line at 125%.
- **Cause:** The restored registry gave the backup's feeder as if it knew it.
- **Fix:** [Both neighbours must confirm the tie](../ties-after-a-restore.md).
- **Cost:** After a restore or an override, a tied area has no summary and no outputs until its neighbour has offered a summary or a result, or someone states the feeder.
- **Test:** `tests/bugs/orders/restored-tie-misleads-neighbour.py`, which fails on `215113ca`.
