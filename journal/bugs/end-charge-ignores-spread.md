# end-charge-ignores-spread

State: fixed. Rank 3.

- **Found by:** a model developer, reading the code.
- **How it showed:** A battery that may hold 0.1 MWh less than the area believes was planned to end the day at `battery_end_charge`, and so perhaps 0.1 MWh below it.
- **Cause:** The spread narrowed only the limits of each period.
- **Fix:** It raises the end charge too, as far as the battery can hold that.
- **Cost:** Such a battery offers that much less until it is read.
- **Test:** `the_end_charge_is_reached_by_a_store_that_holds_the_least_that_it_may` in `crates/area/src/runner/tests/band.rs`, seen to fail without the fix.
