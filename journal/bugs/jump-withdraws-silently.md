# jump-withdraws-silently

State: fixed. Rank 3.

- **Found by:** a model developer, reading the code.
- **How it showed:** The clock of an area that was cut off jumped past the running period's end. Its outputs went with no alarm.
- **Cause:** The area believes its own clock while it is cut off, and an ended period needs no alarm. By the code, it also forgot that period's orders after five minutes.
- **Fix:** The clock keeps the last time that the replicas confirmed. While a period has yet to end by that, its orders are kept and there is an alarm. The outputs still go, since a machine that was suspended sees the same jump.
- **Cost:** A suspend while cut off can raise the alarm for up to the rest of that period.
- **Test:** `a_jump_that_ends_a_period_raises_an_alarm_until_it_is_checked_or_the_period_is_over` in `crates/area/src/station/tests/clocks.rs`, seen to fail without the fix.
