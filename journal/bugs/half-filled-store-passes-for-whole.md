# half-filled-store-passes-for-whole

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A new store's volume was exchanged during its filling. Every alarm ended, and removing the old store lost 10 of 24
  schedules.
- **Cause:** Each marker vouched for all earlier moves, and was written with no look at them.
- **Fix:** A whole audit follows each filling, as in [refill-passes-damaged-store](refill-passes-damaged-store.md). A marker also needs the
  one before it. A store that is rolled back during a move is mended when a replica reads that move back, before it clears its own copy.
- **Cost:** The same.
- **Test:** `a_store_that_is_damaged_at_any_step_of_its_filling_is_whole_when_the_alarms_end` in
  `crates/simulation/tests/scenarios/horizon/last_copies.rs`, which failed before the fix. It failed at the five steps that spare the
  markers. The script shows the case that takes them too.
