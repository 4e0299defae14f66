# slow-clock-restart-unbooks

State: fixed. Rank 1.

- **Found by:** a model tester, on the first fixes to the area's clock.
- **How it showed:** An area whose machine was 10 minutes slow restarted before its link was back. Its withdrawal erased 10 minutes of discharge, and it passed for 0.261 MWh of 0.118.
- **Cause:** The withdrawal was booked by the machine's clock, and nothing mended it.
- **Fix:** Whatever is booked before the clock has been checked is marked. If the check then moves it by over 10 s, or it jumps back, the record counts as lost. Saving the correction would not do, since a boot may set the clock. A first version blamed a second jump on what had been dated just before it, and idled batteries in two older scripts. What one replica has agreed with is now confirmed at a jump.
- **Cost:** Its batteries then idle until they are read.
- **Test:** `a_withdrawal_under_a_wrong_clock_is_dated_once_the_time_is_known` in `crates/area/src/runner/tests/clocks.rs`. Its predecessor was seen to fail with the fix taken out. So was `a_jump_that_is_checked_at_once_casts_no_doubt_on_what_came_before`. The tester's script holds.
- **Since:** [The redesign](../station.md) replaced that fix. The test named is the scenario that took the first one's place.
