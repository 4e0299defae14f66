# backup-drops-last-meter-rows

State: fixed. Rank 2.

- **Found by:** a model tester, on `215113ca`.
- **How it showed:** Meter rows were a backup's last writes. Two disks of three were lost, and the next backup exited 0 and dropped them.
- **Cause:** A backup compared only the last event, and meter rows make none.
- **Fix:** It also seeks every row that is in the earlier log itself, or else its last page of rows. The last row alone won't do, since its area may have sent it again.
- **Cost:** One more search. An area's note of its inputs makes no event either, but is no history, and is sent again.
- **Test:** `tests/bugs/saved/backup-drops-last-meter-rows.py`, which failed without the fix.
