# restart-forgets-forecast-before

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** After the forecast had rolled on, a restart withdrew the running period's outputs. The line went to 150%.
- **Cause:** The earlier forecast was only in memory.
- **Fix:** The dropped rows are saved.
- **Cost:** As for `rolled-forecast-unverifiable`.
- **Test:** `a_dropped_row_outlasts_a_restart` in `crates/area/src/runner/tests/live.rs`, seen to fail with the fix taken out.
