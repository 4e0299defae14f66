# dead-bus-area-dispatched

State: fixed. Rank 2.

- **Found by:** a model tester, on `eca8684c`.
- **How it showed:** An area whose bus two outages had cut off kept its summary, was told to exchange nothing, and wrote outputs for its devices. No alarm named it, and none of its load was unserved.
- **Cause:** The check of each area's supply passed over dead buses.
- **Fix:** An area whose bus is dead in the first period is on fallback, with an alarm, and that exchange is unserved.
- **Cost:** Such a cycle is solved twice, and the area gives no help in its later periods.
- **Test:** `an_area_on_a_dead_bus_is_on_fallback_and_its_exchange_is_unserved` in `crates/scheduler/src/plan.rs`. Seen to fail without the fix.
