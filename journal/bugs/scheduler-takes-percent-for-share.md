# scheduler-takes-percent-for-share

State: fixed. Rank 1.

- **Found by:** a model tester, on 0.4.0 too.
- **How it showed:** A farm with 40 MW of wind, whose forecast said 40, was scheduled for 400 MW. The schedule had no alarm.
- **Cause:** A share was clipped to 1. Only the scheduler raised a notice, and only above 2.
- **Fix:** A new forecast is refused by the areas' rule, and so is a list that would put such a profile to use. A load's is refused if it is over tenfold and
  more than all generators could serve. A stored one stays in force, with an alarm.
- **Cost:** A sender that relied on the clipping must clip its own shares. A small load's profile in percent can't be told from one in MW on a load of 1.
- **Test:** `a_new_forecast_in_percent_or_mw_is_refused_and_a_stored_one_raises_an_alarm` in `crates/scheduler/src/inputs/tests/lists.rs`.
