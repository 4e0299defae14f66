# former-cluster-returns

State: fixed. Rank 1.

- **Found by:** the model check, while `removed-replica-forks-grown` was being fixed.
- **How it showed:** Three replicas lose one, and grow to five. The two that were there from the start are rolled back whole, key folders too, and start beside the removed one
  while the rest are silent. They serve as the former three. So does the founder of a cluster of one, rolled back whole to that time.
- **Cause:** Every byte on those machines is as a power cut would have left it then, and the cluster must come back from a power cut by itself. We took that to mean that no fix exists.
- **Fix:** [Clients remember the latest members](../members.md), and send that with each call. A replica with earlier ones refuses the call, so the former cluster gets no summary, gate or order from them. A model tester showed on `7cef2689` that the Python client sent none. It now does.
- **Cost:** The former cluster still elects a leader, and serves a client that never saw the later members. A replica that lags behind a change of members turns clients away until it has it.
- **Test:** `a_cluster_that_was_rolled_back_whole_serves_no_client_that_saw_it_grow` in `crates/flexgate/tests/replicas/members.rs`. `crates/registry/src/rule/members_model.rs` still shows that the replicas alone can't tell. That tester's script covers the Python client.
