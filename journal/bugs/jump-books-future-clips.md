# jump-books-future-clips

State: fixed. Rank 2.

- **Found by:** a model tester, on the real programs.
- **How it showed:** A cut-off area with no outputs had its clock jump 12 hours ahead for 4 s. Schedules then passed that took an unread charger 0.5 MWh ahead, of a leeway of 0.25, with no warning.
- **Cause:** The clips of those 12 hours were booked by the unchecked clock, and summed up as long past.
- **Fix:** That of [jump-of-a-week-idles-batteries](jump-of-a-week-idles-batteries.md).
- **Cost:** No more.
- **Test:** `a_clock_that_was_hours_ahead_books_no_clip_that_is_yet_to_come` in `crates/area/src/runner/tests/clocks.rs`, seen to fail without the fix.
