# dead-bus-shown-live

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A bus that nothing fed was published at 1.005 pu, with no alarm.
- **Cause:** Its voltage stayed a free variable. A condenser or a dispatchable load also counted as a feed.
- **Fix:** Only a generator that can give P keeps an island live. A dead bus is published at 0 pu, which is a violation, and its load and each area's exchange are unserved, with no netting.
- **Cost:** A case with an unfed bus that is not of type 4 now raises an alarm.
- **Test:** `crates/optimiser/tests/day/equipment.rs`, `a_bus_that_no_generator_reaches_has_no_voltage`. Seen to fail without the fix.
