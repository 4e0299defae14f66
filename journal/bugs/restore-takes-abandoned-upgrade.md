# restore-takes-abandoned-upgrade

State: fixed. Rank 1.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** An upgrade was taken back, and the old program went on backing up to the same folder. The new program then restored the abandoned upgrade, with exit 0: three schedules were gone, and one had another ID.
- **Cause:** The fix of `backup-cannot-go-back` let one folder hold two releases' logs, and took the one with the highest term.
- **Fix:** The folder notes where the old release's log ended when it was outdone. If that log has grown since, it is the one that counts. I decided against comparing the two histories, since one damaged page would then stop a restore.
- **Cost:** One more small file in such a backup.
- **Test:** `an_old_backup_restores_and_takes_a_later_one` in `crates/flexgate/tests/upgrade/exchange.rs`, seen to fail without the fix.
