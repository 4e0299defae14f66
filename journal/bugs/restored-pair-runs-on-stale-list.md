# restored-pair-runs-on-stale-list

State: fixed. Rank 1.

- **Found by:** a model tester, on `215113ca`.
- **How it showed:** A standby missed an outage. After a restore of the registry it started first, and stayed active on its old list beside the other copy: 125%.
- **Cause:** The restore's steps empty both journals, and the witness goes back too. The first copy vouched for what it found, and an active copy never doubted itself for a standby's file.
- **Fix:** The witness notes when a copy took over with no record. The active copy holds if the other has a file that came after its own and before that time, and is not known to be older.
- **Cost:** One delivery ends that hold. Until the other copy answers, nothing shows that a list is stale.
- **Test:** `tests/bugs/deliveries/restored-pair-runs-on-stale-list.py`, also with `--first-list`.
