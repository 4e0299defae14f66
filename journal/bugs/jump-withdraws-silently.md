# jump-withdraws-silently

State: fixed. Rank 3.

- **Found by:** a model developer, reading the code.
- **How it showed:** The clock of an area that was cut off jumped past the running period's end. Its outputs went with no alarm.
- **Cause:** The area believes its own clock while it is cut off, and an ended period needs no alarm. By the code, it also forgot that period's orders after five minutes.
- **Fix:** The clock keeps the last time that the replicas confirmed. While a period has yet to end by that, its orders are kept and there is an alarm. The outputs still go, since a machine that was suspended sees the same jump.
- **Cost:** A suspend while cut off can raise the alarm for up to the rest of that period.
- **Test:** `a_jump_ends_no_period_until_the_replicas_confirm_it` in `crates/area/src/runner/tests/clocks.rs`. Its predecessor was seen to fail without the fix.
- **Since:** [The redesign](../station.md) replaced that fix. The test named is the scenario that took the first one's place.
