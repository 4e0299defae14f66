# restore-drops-outage-unseen

State: fixed. Rank 1.

- **Found by:** a model tester, on `215113ca`.
- **How it showed:** An outage came after the backup, from an administrator or a scheduler that was then lost. After the restore, the other scheduler put 46 MW on the dead line, with no alarm.
- **Cause:** A scheduler gave a restored registry only its own folder's files.
- **Fix:** Each keeps the last of every file that it knew in force, and delivers it again with its own date if the registry has gone back (`deliveries/lost.rs`). Versions show that: dates alone would take a slow clock for a restore. A file that no longer fits raises an alarm, and none passes to another cluster.
- **Cost:** Another copy of the inputs in `state/in-registry`, and a sync for each delivery.
- **Test:** `tests/bugs/deliveries/restore-drops-outage-unseen.py`, also with `--admin`.
