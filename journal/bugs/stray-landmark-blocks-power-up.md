# stray-landmark-blocks-power-up

State: open. Rank 3.

- **Found by:** a model developer.
- **How it showed:** By reading: all replicas start together, and one has an empty `state` and a rehearsal's `landmark`. All wait.
- **Cause:** With no running majority, the answers are those of a cluster that has lost the logs of its latest era.
- **Fix:** None. The log and the manual say to delete the file.
- **Cost:** None.
- **Test:** `a_rehearsals_landmark_holds_up_no_start_after_a_power_cut` in `crates/registry/src/rule/tests.rs`. It is an expected failure.
