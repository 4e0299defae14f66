# optimal-short-of-published-savings

State: fixed. Rank 2. It was in no release.

- **Found by:** A replay of a congested day on 2,869 buses, with stated errors.
- **How it showed:** The schedule ended `optimal`, though its published figures proved 98.6% of the savings.
- **Cause:** On a large grid the plans aren't solved, and `cost_on_plan` forgives them their dearest margins. The solve's own goal was 99% of the savings before that.
- **Fix:** The goal forgives them too, by half of the savings at most, since margins can hide them all. A later cycle of that day took one more step and proof, and proved 99.2%.
- **Test:** `unsolved_plans_that_are_forgiven_their_margins_need_a_closer_bound`, in `crates/optimiser/src/incumbent.rs`.
