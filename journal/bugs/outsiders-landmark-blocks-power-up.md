# outsiders-landmark-blocks-power-up

State: open. Rank 3.

- **Found by:** a model developer, by reading, while fixing [stray-landmark-blocks-power-up](stray-landmark-blocks-power-up.md).
- **How it showed:** All start together, and one has a trial's landmark, which names replicas outside the cluster. All wait. Only the joining rule was run.
- **Cause:** With those silent, it looks just like the landmark of a true history that only they hold.
- **Fix:** None, since to go on could fork that history. The log names the file to delete.
- **Cost:** None.
- **Test:** `a_trials_landmark_that_names_outsiders_holds_up_no_start_after_a_power_cut` in `crates/registry/src/rule/tests.rs`. It is an expected failure.
