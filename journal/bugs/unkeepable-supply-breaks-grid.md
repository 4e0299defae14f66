# unkeepable-supply-breaks-grid

State: fixed. Rank 1.

- **Found by:** a model tester, on `eca8684c`.
- **How it showed:** One area stated a supply of 1.09 to 1.12 pu at a bus limited to 1.06. Four buses were scheduled above their own limits, even once that area was held, and the alarm named only its bus.
- **Cause:** The solve took the overlap of the two ranges, which was empty, and paid for every step towards 1.09.
- **Fix:** A supply that its bus's limits wholly forbid is left out of the solve. Its area is on fallback, and the miss is a violation of that area. Clipping it instead would still pull the bus to its very limit.
- **Cost:** That miss has no penalty. A supply that overlaps its bus's limits is still a limit like any other, so where not all can be kept, another bus's may give way.
- **Test:** `a_supply_outside_its_buss_limits_moves_no_voltage_and_is_its_own_areas_violation` in `crates/scheduler/src/plan.rs`. Seen to fail without the fix.
