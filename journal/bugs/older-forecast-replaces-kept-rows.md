# older-forecast-replaces-kept-rows

State: fixed. Rank 3.

- **Found by:** a model developer, by a test that failed now and then.
- **How it showed:** `a_forecast_that_rolls_on_before_the_verification_costs_nothing` failed in 5 of 900 runs under load. After the restart, a dropped row had the value of the forecast before the last.
- **Cause:** The kept rows reached the disk before the forecast that they came from. A start then replaced them with the older saved forecast's.
- **Fix:** The inputs are synced before the rows. A forecast that is replaced, and its area killed, before either is saved is still lost, as if it had never come.
- **Cost:** None: the inputs were about to be synced anyway.
- **Test:** That test, in `crates/area/src/runner/tests/live.rs`, unchanged.
