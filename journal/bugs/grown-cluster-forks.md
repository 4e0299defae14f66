# grown-cluster-forks

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A replica that was down while three grew to five joined two empty disks as the old cluster of three.
- **Cause:** Its log named three voters, and all three had answered.
- **Fix:** A third or fifth voter is promoted only once every present voter has stored the present membership. That covers rolled-back disks too, which waiting for the config's replicas would not. A model checks it through any three changes. The tester's script expects the fifth to be added while replica 1 is down, and so gives no verdict. The project's copy starts replica 1 for that one step.
- **Cost:** `add-replica` to an even number of voters is refused, by name, while one of them is away. Start or remove that one first.
- **Test:** `a_cluster_grows_to_five_only_once_every_member_knows_of_the_fourth` in `crates/simulation/tests/scenarios/members.rs`, seen to fail without the fix; `growing_behind_a_members_back_can_fork` in `crates/registry/src/rule/members_model.rs`, which checks that the model fails without the rule.
