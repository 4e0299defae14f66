# former-cluster-returns

State: open, and no fix is possible. Rank 1.

- **Found by:** the model check, while `removed-replica-forks-grown` was being fixed.
- **How it showed:** Three replicas lose one, and grow to five. The two that were there from the start are rolled back whole, key folders too, and start beside the removed one
  while the rest are silent. They serve as the former three. So does the founder of a cluster of one, rolled back whole to that time.
- **Cause:** Every byte on those machines is as a power cut would have left it then, and the cluster must come back from a power cut by itself.
- **Fix:** None. A rule that waits here waits after every power cut. With `identity` on a disk that isn't rolled back, the landmark shows it.
- **Cost:** None.
- **Test:** `whole_machines_go_back_past_four_changes_without_a_fork` in `crates/registry/src/rule/members_model.rs`. It is an expected failure.
