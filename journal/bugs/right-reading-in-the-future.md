# right-reading-in-the-future

State: fixed. Rank 3.

- **Found by:** two model testers, on the first fixes to the inputs.
- **How it showed:** A right meter reading got 422 as in the future: just after a start, for a cycle ahead of the clock, and on a slow machine while cycles were held up.
- **Cause:** With no cycle it went by the clock, and that was the machine's, with no tolerance.
- **Fix:** It goes by the corrected clock, with a minute to spare. With no cycle, it takes the forecast's start if that is later, and a refusal says that the cycle is not yet known.
- **Cost:** None.
- **Test:** `a_reading_for_a_cycle_that_is_ahead_of_the_clock_is_taken_before_the_registry_answers` in `crates/area/src/runner/tests/in_force.rs` and `a_meter_is_judged_by_the_corrected_clock_while_cycles_are_held_up` in `clocks.rs`, seen to fail with the fix taken out. The tester's script holds.
