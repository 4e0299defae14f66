# scheduler-takes-percent-for-share

State: fixed. Rank 1.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** A farm with 40 MW of wind, whose forecast said 40, was scheduled for 400 MW. After the first fix, a load of 2 MW whose profile said 80 was still scheduled at 160 MW.
- **Cause:** A share was clipped to 1. A load's factor passed while all generators could serve it, so that a profile could be in MW.
- **Fix:** A share is refused by the areas' rule, and so is a list that would put such a profile to use. A load's factor may pass tenfold only on a load of 1 MW, which is how a profile in MW is given, or if the forecast in force does. A stored one stays in force.
- **Cost:** A sender that relied on the clipping must clip its own shares. On a load of exactly 1 MW, 80 is a lawful profile in MW, and nothing tells it from 80%. Nor does anything tell 8% from eightfold.
- **Test:** `a_new_forecast_in_percent_or_mw_is_refused_and_a_stored_one_raises_an_alarm` and `only_a_load_of_one_mw_may_newly_pass_tenfold` in `crates/scheduler/src/inputs/tests/lists.rs`, and `tests/bugs/inputs/scheduler-takes-percent-for-share.py`.
