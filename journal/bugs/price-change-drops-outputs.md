# price-change-drops-outputs

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** After the forecast had rolled on, a new price withdrew the running period's outputs. The line went to 150%.
- **Cause:** The earlier forecast stood in only while no other file had been parsed again.
- **Fix:** Dropped rows are kept apart from the model, and put back into whichever is in force.
- **Cost:** As for `rolled-forecast-unverifiable`.
- **Test:** `a_dropped_row_outlasts_a_new_price` in `crates/area/src/runner/tests/live.rs`, seen to fail with the fix taken out.
