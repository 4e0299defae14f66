# pump-floor-counts-as-zero

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** Pumped storage with a `floor_profile` of −1 was told 0 MW, and the schedule failed to balance.
- **Cause:** Shares were cut off at 0.
- **Fix:** A negative share counts down to a negative `Pmin`.
- **Cost:** None.
- **Test:** `a_negative_floor_lets_a_store_pump_and_no_other_plant_draw` in `crates/scheduler/src/inputs/tests.rs`. It was written with the
  fix, and only the script was seen to fail without it.
