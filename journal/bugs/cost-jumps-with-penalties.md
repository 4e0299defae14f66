# cost-jumps-with-penalties

State: fixed. Rank 2.

- **Found by:** a tester (a model).
- **How it showed:** `cost` rose thirtyfold from one cycle to the next, with the same violation.
- **Cause:** It held the penalties of whichever solve had found the schedule.
- **Fix:** [It is stated at the ordinary ones](../least-violation.md).
- **Cost:** Where relief costs more than the penalties that it saves, the savings are given as 0.
- **Test:** `the_cost_does_not_jump_with_the_solve_that_found_the_least_violation`, in `crates/optimiser/tests/day/by_hand.rs`.
