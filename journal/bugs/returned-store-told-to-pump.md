# returned-store-told-to-pump

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** Pumped storage with a ramp of 100 MW went from 0 to -200 MW on its return, with no violation.
- **Cause:** A unit that was out counted as being at `Pmin`, which for a store is full pumping.
- **Fix:** It counts as being at the output nearest to 0 that it can give (`Role::resting_mw`), within a day and between cycles.
- **Cost:** None.
- **Test:** `a_store_that_was_out_ramps_from_standstill` in `crates/optimiser/tests/day/roles.rs` failed before the fix.
