# share-over-one-puts-charger-behind

State: open. Rank 3.

- **Found by:** a model tester, on the real programs.
- **How it showed:** An unread charger whose planned share was 1.2 drew its rating for an hour, and was booked 0.2 MWh behind. The area then couldn't certify a day that it can with a share of 1.
- **Cause:** `clipped_chargers` and `stores_after` take the plan's share unclipped.
- **Fix:** None yet.
- **Cost:** None.
- **Test:** `a_charger_that_draws_its_rating_is_on_a_plan_of_more` in `crates/area/src/station/tests/unknown.rs`, an expected failure.
