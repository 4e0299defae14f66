# fast-clock-move-idles-batteries

State: fixed. Rank 2.

- **Found by:** a model tester, on the first fixes to the area's clock.
- **How it showed:** With its state copied to a machine that was an hour fast, an area took no reading for an hour.
- **Cause:** The loss of its record was dated by the machine's clock.
- **Fix:** It is dated again when the clock is corrected.
- **Cost:** None.
- **Test:** `a_loss_that_a_fast_clock_dated_holds_up_no_reading` in `crates/area/src/runner/tests/clocks.rs`, seen to fail with the fix taken out. The tester's script holds.
