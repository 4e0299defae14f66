# refill-passes-damaged-store

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A store lost every other object, and its newest marker. Its alarms ended with 21 of 24 still missing, and replacing the
  other store lost 7 of 22 schedules.
- **Cause:** A refill read only the moves after the newest marker that was left, and what it mended called for no audit.
- **Fix:** A marker only notes progress. Every refill, and every mend, first tells the log to doubt the stores. So "have yet to be checked"
  ends only after a whole round that began after the last damage.
- **Cost:** A new store is read twice. Damage during an urgent audit starts its count again.
- **Test:** `a_store_that_lost_its_newest_marker_and_older_objects_is_read_whole` in
  `crates/simulation/tests/scenarios/horizon/last_copies.rs`, which failed before the fix.
