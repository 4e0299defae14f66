# lone-future-meter-row-taken

State: fixed. Rank 2.

- **Found by:** a model developer, reading the code.
- **How it showed:** On a live exchange, a meter file whose only row was 15 minutes ahead was taken, where the manual of 0.2.0 says that it is refused. By the code, a switch that the area reports before that date then counts as held by the reading.
- **Cause:** Rows up to the end of the open cycle's first period counted if the file had no other, for the sake of gates that are closed early.
- **Fix:** That holds only if gates don't keep to the clock, and the first period is over 30 minutes away.
- **Cost:** A meter whose clock is over a minute fast, and whose file has only its last row, is refused until the clock is set. The last fallback stands, with an alarm.
- **Test:** `a_lone_meter_row_that_is_ahead_counts_only_where_the_cycles_are_too` in `crates/area/src/runner/tests/in_force.rs`, seen to fail without the fix.
