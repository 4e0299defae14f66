# storage-fixed-q-refused

State: fixed. Rank 3.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A store at its rating, with a fixed Q, cost its area the summary in 6 of 18 cases.
- **Cause:** The most P beside that Q was rounded once in MW and once per unit.
- **Fix:** The reader and the checker share `Flexible::most_active`.
- **Cost:** None.
- **Test:** `a_plan_at_a_stores_rating_is_within_what_its_reactive_power_leaves` in `crates/grid/tests/inputs/elements.rs`. Seen to fail
  without the fix.
