# rehearsal-replaces-backup

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A restore was rehearsed without `--rehearsal`, and the clone's nightly job replaced the live backup.
- **Cause:** Nothing in a log tells a real restore from such a clone, and `back-up` assumed the first.
- **Fix:** `back-up` refuses a replica that was restored since the folder's last backup, unless it is given `--after-restore`. Making
  `restore` ask was rejected: it would change the command that is typed in an emergency.
- **Cost:** After a real restore, backups into the old folder fail until one is given the flag.
- **Test:** `a_backup_never_goes_back_nor_to_another_history` in `crates/simulation/tests/scenarios/backups.rs`, which asserted the opposite
  before. The script fails on `7cef2689`.
- **An earlier fix** refuses a log of another identity, which covers a rehearsal with the flag: `a_rehearsal_is_not_backed_up_over_the_backup_that_it_came_from`
  in `crates/simulation/tests/scenarios/strays.rs`.
