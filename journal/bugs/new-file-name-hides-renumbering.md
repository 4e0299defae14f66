# new-file-name-hides-renumbering

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A renumbered network under a dated name was accepted, and a line carried 140%.
- **Cause:** Another name waived every check.
- **Fix:** It waives only the check for lost limits.
- **Cost:** None.
- **Test:** `another_file_name_excuses_no_renumbering` in `crates/area/src/runner/tests/networks.rs`. It was written with the fix, and only
  the script was seen to fail without it.
