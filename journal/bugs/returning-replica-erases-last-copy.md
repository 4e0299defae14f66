# returning-replica-erases-last-copy

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A replica that had been down erased the last copy of a schedule, which the store had lost.
- **Cause:** It cleared on the word of a marker.
- **Fix:** Clearing takes a `Verified`, which only reading the objects from every store makes. A bundle that no store has is made again from
  the replica's own payloads. What can't be is kept, and later moves are still cleared.
- **Cost:** Each replica reads each move from each store once.
- **Test:** `a_replica_that_returns_with_the_last_copy_mends_the_stores_before_it_clears` in
  `crates/simulation/tests/scenarios/horizon/last_copies.rs`, which failed before the fix.
