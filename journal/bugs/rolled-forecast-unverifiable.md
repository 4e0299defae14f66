# rolled-forecast-unverifiable

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A feed delivered each new cycle's 96 periods before the last schedule was verified. The result was `unverifiable`, and the line was at 150% with no alarm.
- **Cause:** Verification knew only the newest forecast.
- **Fix:** A row that a forecast drops stays as it last stood (`station/recall.rs`), for verification and for aiming.
- **Cost:** 36 rows are kept in `state/recent-rows`, and synced when they change.
- **Test:** `a_forecast_that_rolls_on_before_the_verification_costs_nothing` in `crates/area/src/runner/tests/live.rs`, seen to fail with the fix taken out.
