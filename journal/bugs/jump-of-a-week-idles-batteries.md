# jump-of-a-week-idles-batteries

State: fixed. Rank 2.

- **Found by:** a model tester, on the real programs, attacking the fix of [long-stop-forgives-charger](long-stop-forgives-charger.md).
- **How it showed:** A cut-off area with no outputs had its clock jump 200 hours ahead for 4 s. Every later reading was refused until the date that it had jumped to, after a restart too.
- **Cause:** The time with no outputs was booked by an unchecked clock, and the record didn't say so. The jump looked like a stop of over a week, which no reading outlasts.
- **Fix:** That time is booked by the clock without the jump, until replicas confirm it. What any other unchecked clock books, as at a start, is marked, and counts as lost from when that clock proves wrong.
- **Cost:** After a start on a wrong clock that booked a charger's clip, the stores must be read again.
- **Test:** `a_clock_that_was_over_a_week_ahead_holds_up_no_later_reading` in `crates/area/src/runner/tests/clocks.rs`, seen to fail without the fix.
