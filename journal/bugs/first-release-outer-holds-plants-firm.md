# first-release-outer-holds-plants-firm

State: fixed. Rank 3.

- **Found by:** a model tester. `0e0760a` has it too.
- **How it showed:** `check` passed a summary of 0.1.0 with no warning, though an exchange that is certified today lay 1.8 MVA outside its `outer`. The area had a wind park and a solar error of 0.3.
- **Cause:** That release held each plant to the power that the error can't take away, and drew `outer` round that. Its proofs are judged by its own rules. The fix of
  [old-false-outer-passes-check](old-false-outer-passes-check.md) looked only for stand-in limits.
- **Fix:** `check`, `reprove` and `audit` give the same warning for evidence 4 wherever the error takes power from a plant. A stored summary can't be changed, and its set is safe, so `dispatch` still follows it.
- **Cost:** Most summaries that 0.1.0 made in a live exchange now get the warning.
- **Test:** `the_first_releases_tightest_summaries_are_proved_again` in `crates/flexgate/tests/upgrade/files.rs`. It failed with the fix taken out. The tester's script and its control hold.
