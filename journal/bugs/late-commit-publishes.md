# late-commit-publishes

State: open. Rank 3.

- **Found by:** a model tester.
- **How it showed:** Every replica was killed while a schedule's entry was being synced. They returned after its deadline, and served it, dated before the deadline.
- **Cause:** The ledger goes by the time at which the leader logged the entry.
- **Fix:** None is safe. A new leader can't tell whether a majority held the entry, and so whether the old leader had served it. Areas may be following it, so it must stand.
  A second entry that confirms it in time has the same race. The lateness does no harm: an area verifies a schedule when it comes, for the time that is left, and otherwise holds.
  The manual now says that the deadline is for the log.
- **Cost:** None.
- **Test:** `tests/bugs/history/late-commit-publishes.py` is expected to fail. `a_late_pass_counts_from_when_it_came` and
  `a_late_verification_counts_only_the_minutes_that_are_left` in `crates/area/src/station/tests/live.rs` cover the area.
