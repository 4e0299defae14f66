# right-clock-keeps-old-correction

State: fixed. Rank 2.

- **Found by:** a model tester, on the real programs.
- **How it showed:** An area that went by the registry's time was cut off, and its slow clock was set right. It dropped the running outputs 8 minutes early.
- **Cause:** It kept its correction over the jump.
- **Fix:** A jump of the correction's size ends the correction.
- **Cost:** None.
- **Test:** `a_clock_that_is_set_right_loses_its_correction` in `crates/area/src/runner/tests/clocks.rs`. The tester's script failed before, and holds.
