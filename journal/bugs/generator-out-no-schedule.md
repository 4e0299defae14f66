# generator-out-no-schedule

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** With one generator out, feasible days got no schedule.
- **Cause:** As for [spur-outage-no-schedule](spur-outage-no-schedule.md).
- **Fix:** The solve has its own unit of money, and the give shrinks in proportion to the price.
- **Cost:** None.
- **Test:** `crates/optimiser/tests/day/seeded.rs`, `every_day_gets_a_true_schedule_in_any_unit_of_money`. Its first form failed on 22 of 200 days without the fix.
