# outsiders-landmark-blocks-power-up

State: fixed. Rank 3.

- **Found by:** a model developer, by reading, while fixing [stray-landmark-blocks-power-up](stray-landmark-blocks-power-up.md).
- **How it showed:** All start together, and one has a trial's landmark, which names replicas outside the cluster. All wait. Only the joining rule was run.
- **Cause:** With those silent, it looks just like the landmark of a true history that only they hold.
- **Fix:** A landmark holds [its cluster's identity](../identity.md). Another cluster's is passed over, provided that most voters have a log and no such landmark. Otherwise it could be the logs that are a trial's.
- **Cost:** A landmark that 0.3.0 wrote names no cluster, and a plain restore's names the live one. Those are still waited for, and the log names the file to delete.
- **Test:** `a_test_clusters_landmark_that_names_outsiders_holds_up_no_start_after_a_power_cut` in `crates/registry/src/rule/tests.rs`, which was an expected failure, and in `crates/simulation/tests/scenarios/strays.rs`.
