# whole-switch-files-stop-area

State: fixed. Rank 1.

- **Found by:** a model tester. It came with the fixes for [files that overtake each other](../folder-evidence.md#files-that-overtake-each-other).
- **How it showed:** A whole `ties.csv` was repeated twice in a pause of 0.3 s. The area withdrew its outputs (135%), and asked about a tie that had never switched.
- **Cause:** By reading: `is_repeated` is false after a file with only new rows.
- **Fix:** No [document](../area-documents.md) can be lost unread, so the suspicion is deleted.
- **Test:** `a_repeated_file_of_switches_needs_no_row_for_a_tie_that_has_never_switched` in `crates/area/src/runner/tests/queues.rs`.
