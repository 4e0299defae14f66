# long-stop-forgives-charger

State: fixed. Rank 1.

- **Found by:** a model tester, on the real programs.
- **How it showed:** A charger that is never read was clipped by its `limit_profile` early in a stop of three hours. A schedule then passed that took it 0.357 MWh behind, of 0.25.
- **Cause:** Periods with no outputs were booked only two hours back, and one with no forecast counted as not clipped.
- **Fix:** The record says how far it is booked, and a start carries on from there. A period with no forecast adds the charger's whole rating to its spread. The first attempt still missed a period whose skip the area heard of only after it had passed, which the tester's script showed. After a week's stop, it keeps to its plan until it is read.
- **Cost:** After a stop that outlasts the forecast, a charger with a `limit_profile` falls no further behind until it is read.
- **Test:** `a_charger_that_is_never_read_is_clipped_however_long_the_area_is_down` in `crates/area/src/runner/tests/unknown.rs`, seen to fail without the fix.
