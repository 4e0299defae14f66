# one-reading-over-restart-idles-stores

State: fixed. Rank 1.

- **Found by:** a model tester. It came with the fixes for [files that overtake each other](../folder-evidence.md#files-that-overtake-each-other).
- **How it showed:** With a file for each store, a restart, a pause or a burst withdrew the running outputs. The line went from 97% to 150%, with an alarm.
- **Cause:** By reading: The doubt overrides `is_promised`.
- **Fix:** No [document](../area-documents.md) can be lost unread, so the suspicion is deleted. A file says nothing of the stores that it lacks.
- **Test:** `one_stores_reading_over_a_restart_says_nothing_of_the_others` in `crates/area/src/runner/tests/queues.rs`.
