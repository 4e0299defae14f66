# plan-overloads-pass-plants-limits

State: fixed. Rank 2.

- **Found by:** a model tester. No release has it.
- **How it showed:** With plans 3% short of the load, `plan_overloads.csv` had 893 MVA on the transformer of a plant that was sold out at 865 MW. With a surplus, a plant at 0 MW drew 45.
- **Cause:** The power flow shared the imbalance by the weights of a contingency's response, which know no limits.
- **Fix:** Each generator gives only what it has room for, and the others take the rest. The change in losses is shared likewise, by solving again if it takes one past a limit. If no room is left, the period is listed as having no power flow.
- **Test:** `a_plant_shares_the_plans_imbalance_only_as_far_as_it_has_room` in `crates/scheduler/src/desk/tests/plans.rs`.
