# drill-deletes-users-files

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A second `drill --out` removed the user's own `summaries` folder.
- **Cause:** Once a folder was marked, seven names were removed whole.
- **Fix:** The marker lists the names that the drill wrote, and their folders are checked for anything that a drill wouldn't put there. If something is, nothing is removed. `recheck` goes by the same list. What a user puts within a process's own `input`, `state` or `outputs` still goes with it.
- **Cost:** None.
- **Test:** `crates/drill/src/claim.rs`, `nothing_is_removed_while_a_users_file_is_in_the_way`. It failed with the fix taken out.
