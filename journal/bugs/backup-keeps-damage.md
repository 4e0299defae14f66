# backup-keeps-damage

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** One flipped bit in a backup outlived later backups, and `restore` then refused all of it.
- **Cause:** A later backup looked only at records' heads, and one bad payload was fatal to a restore.
- **Fix:** Each backup reads all that the folder holds, and copies again whatever is damaged. The log is kept twice. `restore` reads past a damaged index, saves all that is sound, and names the rest.
- **Cost:** Every backup reads the whole backup.
- **Test:** `a_later_backup_mends_the_folder_and_a_restore_saves_all_that_is_sound` in `crates/simulation/tests/scenarios/backups.rs`, seen to fail without the fix.
