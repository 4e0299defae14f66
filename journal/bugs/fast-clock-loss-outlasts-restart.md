# fast-clock-loss-outlasts-restart

State: fixed. Rank 2.

- **Found by:** a model tester, on the real programs.
- **How it showed:** An area's state was copied to a machine an hour fast, and it started cut off. After the clock was set and it restarted, new readings did not count.
- **Cause:** The loss stayed dated by the fast clock, since the next process's check confirmed it.
- **Fix:** That of [clock-set-right-keeps-wrong-booking](clock-set-right-keeps-wrong-booking.md), which dates the loss anew.
- **Cost:** None.
- **Test:** `a_loss_that_an_earlier_process_dated_by_a_fast_clock_holds_up_no_reading` in `crates/area/src/runner/tests/clocks.rs`. The tester's script failed before, and holds.
