# restart-drops-outages

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** After a typo in `outages.csv` and a restart, a generator that was out was scheduled for 6.72 MW.
- **Cause:** The last good file was only in memory, and at a start a bad optional file counted as none.
- **Fix:** The set in force is saved with its delivery times, and a process starts from it. With no saved set, a bad list is not left out: a scheduler doesn't start, and an area has no summary.
- **Cost:** Three or four syncs for each accepted file, on a thread of their own, and a copy of the inputs in `state/in-force` (format 1). A scheduler waits for that before it solves, for 5 s at most.
- **Test:** `a_restart_after_any_refused_file_finds_the_same_inputs_in_force`, in `crates/scheduler/src/inputs.rs` and `crates/area/src/runner/tests/in_force.rs`. Both failed with the fix taken out.
