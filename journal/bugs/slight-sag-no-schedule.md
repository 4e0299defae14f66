# slight-sag-no-schedule

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A sag of 0.00009 pu got no schedule, in any unit of money.
- **Cause:** The give absorbed the 6 kW that the sag stood for, so prices rose by 6% a step and the bound never reached the penalty.
- **Fix:** A period that is still out of balance after a proof gives a tenth as much. With no flexible area, each period's own solve gives the bound. A violation under 2 kW, or 0.000002 pu, is published unproven if no solve can prove or remove it.
- **Cost:** So small a violation may be avoidable.
- **Test:** `crates/optimiser/tests/day/seeded.rs`, `the_slightest_violation_gets_a_schedule`. It failed on 13 of 100 days with only the first cause mended.
