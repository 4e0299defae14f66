# clock-set-right-idles-batteries

State: fixed. Rank 2.

- **Found by:** a model tester, on the real programs.
- **How it showed:** A right reading came while the clock was 3 minutes slow. It stayed "in the future" after the clock was set right.
- **Cause:** Its arrival was moved by the correction, but not by the machine's own jump.
- **Fix:** It is moved by the change in the clock's origin, which has both. An arrival that an earlier process dated is still moved by the correction alone.
- **Cost:** None.
- **Test:** `a_reading_counts_once_the_clock_that_it_came_by_is_set_right` in `crates/area/src/runner/tests/clocks.rs`. The tester's script failed before, and holds.
