# one-store-overloads-grid

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A store with no end gave a cost of -1.29e11 and an avoidable overload.
- **Cause:** Only the two starting points were checked for a column with no end.
- **Fix:** The answer is checked too, and that area goes on fallback.
- **Cost:** One more solve on such a day.
- **Test:** `crates/scheduler/tests/process/main.rs`, `a_store_with_no_end_costs_only_its_own_area`. Seen to fail without the fix.
