# upgrade-forgives-charger

State: open. Rank 2.

- **Found by:** a model, by reading the code. The stored exchange of 0.1.0 in `crates/flexgate/tests/upgrade` has such a charger.
- **How it showed:** The record of 0.1.0 had a charger that is never read 0.2 MWh behind its plan. After the upgrade it counted as on plan for good, and had its whole leeway again.
- **Cause:** 0.1.0 took such a charger to be on plan in every cycle. The upgrade cancelled the stored periods, as that of 0.2.0 does, so that the saved summary would still fit.
- **Fix:** Partly. The stored periods count, from the cycle after the one that 0.1.0 left open. Counting them at once was tried and undone: the schedule on the saved summary then failed ("the energy limit of cars", 0.237 MW short), and with it two tests of the upgrade. Such a period has no outputs at all. What is left: that one period may take the charger past its leeway, as under 0.1.0. And 0.1.0 kept only 2 hours, so an earlier lag is stored nowhere, nor is one that 0.2.0 has cancelled. Taking the state as unknown was not tried: a charger with no gauge would never be offered again.
- **Cost:** `followed` is version 3. After the upgrade, such a charger may offer less.
- **Test:** `a_chargers_lag_in_the_first_releases_record_counts` in `crates/area/src/station/tests/remembered.rs`, seen to fail without the fix. `a_chargers_lag_is_overlooked_in_the_cycle_that_the_first_release_left_open` shows what is left, and is expected to fail.
