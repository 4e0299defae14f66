# unread-charger-stays-in-doubt

State: fixed. Rank 1.

- **Found by:** a model tester. It came with the fixes for [files that overtake each other](../folder-evidence.md#files-that-overtake-each-other).
- **How it showed:** One battery's `charge.csv` during a restart pinned a charger that is never read to its plan, for good. The cycle failed, with 115% due.
- **Cause:** By reading: `stores_left_out` includes such chargers, and only their own row ends the doubt.
- **Fix:** No [document](../area-documents.md) can be lost unread, so the suspicion is deleted, and a stored one is dropped at the upgrade.
- **Test:** `one_stores_reading_over_a_restart_says_nothing_of_the_others` in `crates/area/src/runner/tests/queues.rs`.
