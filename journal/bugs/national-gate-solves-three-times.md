# national-gate-solves-three-times

State: fixed. Rank 3.

- **Found by:** a model developer, in [the national day](../national-day.md).
- **How it showed:** With 3,800 areas and no fault, publishing took 36 to 68 s from the gate. A tester had 11 to 24 s on 0.6.0, on other machines. With 10,000 areas on the same machines, the solve took 172 s where 0.6.0's took 83, and that schedule had every area on plan.
- **Cause:** A heavy line's guard underestimated its room after a trip, and voltages needed other room than was foreseen. Each was found only by the audit of a finished schedule, and cost a solve. With a clock, solves that each new summary stopped also took the rehearsal's place.
- **Fix:** [The solve corrects both as it goes](../one-solve.md), and the rehearsal goes on while summaries keep coming.
- **Cost:** Each review of the guards takes about half as long again.
- **Test:** `crates/optimiser/tests/day/solves.rs`, and `news_that_keeps_stopping_the_solve_leaves_the_cores_to_a_rehearsal`. The `gates` example shows it at full size.
