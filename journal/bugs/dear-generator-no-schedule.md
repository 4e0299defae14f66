# dear-generator-no-schedule

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** An idle reserve at 3,000 a MWh left feasible days with no schedule.
- **Cause:** The reserve raised every penalty, which multiplied the effect of [the fixed give](spur-outage-no-schedule.md). It also set the worth of stored energy.
- **Fix:** The solve has its own unit of money, and the give shrinks in proportion to the price. Stored energy's worth leaves out the dearest 5% of capacity.
- **Cost:** None.
- **Test:** `crates/optimiser/tests/day/seeded.rs`, `every_day_gets_a_true_schedule_in_any_unit_of_money`. Its first form failed on 22 of 200 days without the fix. `stress.rs`, `a_dear_reserve_does_not_set_the_worth_of_stored_energy`. Seen to fail without the fix.
