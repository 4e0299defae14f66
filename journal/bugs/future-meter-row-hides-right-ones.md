# future-meter-row-hides-right-ones

State: fixed. Rank 2.

- **Found by:** a model tester, on the real programs.
- **How it showed:** A meter file that is appended to got a row dated 15 minutes ahead. That stayed the fallback over the right rows after it, with no refusal.
- **Cause:** Any row up to the end of the open cycle's first period counted, on a live exchange too.
- **Fix:** Where periods pass by the clock, a row over a minute ahead is passed over and named, if the file has a usable one that is not. A file with no such row was [still taken](lone-future-meter-row-taken.md).
- **Cost:** None.
- **Test:** `a_meter_row_that_is_ahead_of_the_clock_hides_no_right_one` in `crates/area/src/runner/tests/in_force.rs`. The tester's script failed before, and holds.
