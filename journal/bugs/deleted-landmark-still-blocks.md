# deleted-landmark-still-blocks

State: fixed. Rank 3.

- **Found by:** a model tester, on `60f8fee`.
- **How it showed:** All waited for a rehearsal's landmark. It was deleted, as the log said, and they still waited.
- **Cause:** The file is read only at a start, and the advice left out the restart.
- **Fix:** The log and the manual say to restart that replica. The tester's case no longer waits at all: see [stray-landmark-blocks-power-up](stray-landmark-blocks-power-up.md).
- **Cost:** None.
- **Test:** `a_rehearsals_landmark_holds_up_no_start_after_a_power_cut` in `crates/registry/src/rule/tests.rs`. No test reads the advice.
