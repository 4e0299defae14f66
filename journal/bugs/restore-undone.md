# restore-undone

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** After a restore, one disk from before it erased everything published since.
- **Cause:** A restore kept the backup's term, so the abandoned history had the better log.
- **Fix:** `restore` raises the ballot to a new era: 2^20 terms on, or the time in seconds times 2^20. So do `form`, an override and a majority of empty disks. No entry is written at that term. Two restores of one backup are told apart by the restoring machine's clock alone.
- **Cost:** Terms are now near 2^51.
- **Test:** `a_disk_from_before_a_restore_never_undoes_what_came_after` in `crates/simulation/tests/scenarios/backups.rs`, seen to fail without the fix.
