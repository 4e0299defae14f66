# share-over-one-puts-charger-behind

State: fixed. Rank 3.

- **Found by:** a model tester, on the real programs.
- **How it showed:** An unread charger whose planned share was 1.2 drew its rating for an hour, and was booked 0.2 MWh behind. The area then couldn't certify a day that it can with a share of 1.
- **Cause:** `clipped_chargers` and `stores_after` took the plan's share unclipped.
- **Fix:** Both clip it to the rating. Within one day's limits the excess still uses up leeway, as in 0.2.0, which is safe.
- **Cost:** None.
- **Test:** `a_charger_that_draws_its_rating_is_on_a_plan_of_more` in `crates/area/src/runner/tests/unknown.rs`, seen to fail without the fix.
