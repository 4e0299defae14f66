# avoidable-overload

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A line was published at 236% of its rating, which generators alone could have relieved.
- **Cause:** The stricter solves failed through [the fixed give](spur-outage-no-schedule.md), and a failed one was ignored.
- **Fix:** The solve has its own unit of money, and the give shrinks in proportion to the price. A violation now stands only if a stricter solve proves it, and that needs 90% of the penalty again, not half.
- **Cost:** A day whose stricter solves all fail puts areas on fallback, where it used to publish the first answer. Two of 16,000 solves at the very edge of a violation failed so. Up to three more solves, at other penalties, now follow, and mend both.
- **Test:** `crates/optimiser/tests/day/seeded.rs`, `every_day_gets_a_true_schedule_in_any_unit_of_money`. Its first form failed on 22 of 200 days without the fix. `so_does_one_that_no_usual_solve_can_prove` has those two days, which failed without the further solves.
