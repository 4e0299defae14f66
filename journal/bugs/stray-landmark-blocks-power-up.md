# stray-landmark-blocks-power-up

State: fixed. Rank 3.

- **Found by:** a model developer.
- **How it showed:** By reading: all replicas start together, and one has an empty `state` and a rehearsal's `landmark`. All wait.
- **Cause:** With no running majority, the answers are those of a cluster that has lost the logs of its latest era.
- **Fix:** A landmark names its members. If they all vote and have answered, and most voters never saw its era, no log is left to wait for. The cluster goes on in a later era. A landmark that names others is still waited for: see [outsiders-landmark-blocks-power-up](outsiders-landmark-blocks-power-up.md).
- **Cost:** If an override's whole majority loses its state, and most its landmarks too, the cluster goes on without an order, as it does when no era was begun.
- **Test:** `a_rehearsals_landmark_holds_up_no_start_after_a_power_cut` in `crates/registry/src/rule/tests.rs`, seen to fail without the fix. `no_landmark_of_the_true_history_is_taken_to_be_void` in `members_model.rs` checks that it is safe.
