# schedule-denies-congestion

State: fixed. Rank 1.

- **Found by:** a model tester, in the console.
- **How it showed:** With stated errors, `congested` was empty and the console said "Congested lines: None", though lines bound in 82 to 96 periods.
- **Cause:** A line counted only from 99.9% of its rating, which one that keeps room never reaches.
- **Fix:** A line also counts in each period in which it binds, through its room or after a trip. That is the list of `congestion.csv`, so the two agree. The console's words about outages now say that they are of the setpoints.
- **Cost:** None.
- **Test:** `tests/bugs/schedules/schedule-denies-congestion.py`, and `a_line_that_binds_through_its_room_or_after_a_trip_is_congested` in `crates/scheduler/src/congestion.rs`.
