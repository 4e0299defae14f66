# study-blames-old-congestion

State: fixed. Rank 2.

- **Found by:** a model tester, on `28777fa1`.
- **How it showed:** `study` showed a branch as newly congested that had been at its rating all along.
- **Cause:** It compared the two schedules' lists of ten branches, and of five ramps and voltages. What one list had no place for counted as not binding.
- **Fix:** It counts every limit from both solves' flows, and shows the 25 that changed most, and then the tightest.
- **Cost:** None.
- **Test:** `a_limit_that_bound_all_along_is_not_shown_as_new`, in `crates/scheduler/src/study/changes.rs`.
