# second-upgrade-waits

State: open. Rank 3.

- **Found by:** a model tester, on `64223a7`.
- **How it showed:** An upgrade was taken back by 0.2.0's backup, after a replica had been replaced. At the next upgrade every replica waited.
- **Cause:** That release's restore begins no era and leaves `landmark`, so it looks like a rollback of every `state` folder.
- **Fix:** None. The log, the manual and the changelog say to delete the file.
- **Cost:** None.
- **Test:** `tests/bugs/history/second-upgrade-waits.py`. It is an expected failure, and is skipped without `OLD_FLEXGATE`.
