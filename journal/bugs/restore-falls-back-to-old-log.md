# restore-falls-back-to-old-log

State: fixed. Rank 2.

- **Found by:** a model tester, on `215113ca`. No release has it.
- **How it showed:** A copy of a backup lacked both `backup-v7-*.log`. `restore` said nothing, and brought back the exchange of the upgrade's day.
- **Cause:** It took the best log that was there, and 0.4.0's stays for going back.
- **Fix:** It holds that log against the note of where the last backup ended. It refuses an earlier release's log then, and says how to take it all the same.
  A shorter log of the same release is restored with a warning, since that is all that damage has left, or one that was set aside.
- **Cost:** None.
- **Test:** `tests/bugs/saved/restore-falls-back-to-old-log.py`, which failed without the fix.
