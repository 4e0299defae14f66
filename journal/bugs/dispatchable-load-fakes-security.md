# dispatchable-load-fakes-security

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A schedule served a dispatchable load of 200 MW and said that it was secure. After a trip a circuit was at 134%, and
  the bus at 0.72 pu.
- **Cause:** The study of contingencies let any row of `mpc.gen` with a range of Q hold its voltage, and respond by its range. The tests'
  judge copied that rule.
- **Fix:** One `Role` says what a row can do in a period. A load holds no voltage, and responds only by a stated `response`. A plant whose
  forecast leaves it no power does neither. The judge now follows the manual.
- **Cost:** Such grids cost more to secure, or are reported as insecure.
- **Test:** `a_dispatchable_load_is_no_more_secure_than_the_same_load_on_its_bus`, which shows the judge an ordinary load, and
  `a_plant_that_can_give_nothing_neither_holds_a_voltage_nor_responds`, in `crates/optimiser/tests/day/roles.rs`. Both failed before the
  fix.
