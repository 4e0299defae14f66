# backup-open-to-all

State: fixed. Rank 1.

- **Found by:** a model tester, on `28777fa1`.
- **How it showed:** Under a umask of 022, `admin back-up` and `restore` wrote the registry's payloads for every user to read. So did `statement` and `retrieve`.
- **Cause:** They set no mode.
- **Fix:** Each command that copies records out narrows its own umask, so no file can be forgotten. An existing backup folder is closed to others, and stays open to its group if it was, or a job that copies it elsewhere would miss the new files.
- **Cost:** A program of another user can no longer read a new statement.
- **Test:** `backups_are_private_whatever_the_umask`, and the console's `test_an_export_is_the_commands_statement`. The tester's script fails on 0.5.0.
