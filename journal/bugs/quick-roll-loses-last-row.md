# quick-roll-loses-last-row

State: fixed. Rank 2.

- **Found by:** a model tester, on the first fixes to the area's outputs.
- **How it showed:** Of four quick forecasts, the third changed the running period and the fourth dropped it. Outputs for the older row stood.
- **Cause:** Rows were kept only from the forecasts that the guard happened to see.
- **Fix:** They are kept from each as it is displaced.
- **Cost:** None.
- **Test:** `a_dropped_row_is_the_last_that_was_in_force_however_briefly` in `crates/area/src/runner/tests/live.rs`, seen to fail with the fix taken out.
