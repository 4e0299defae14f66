# import-refuses-even-labels

State: fixed. Rank 3.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** `import` refuses rows that are labelled by elapsed time, seconds, hours, clock times or steps as text. `0e0760a` reads them rightly.
- **Cause:** `labels.rs` allows only numbers, with gaps of 1 or of the step's minutes.
- **Fix:** Labels may be text, and may rise by one step in hours, minutes, seconds or milliseconds, or as a clock. The gap must still agree with `--step-minutes`. Clocks are not sorted, since they start again at midnight, and `import` says which time it took the first for. Seconds since 1970 stay refused: as steps they would put the first row at `--start`.
- **Cost:** None.
- **Test:** `labels_may_count_the_time_that_has_passed_in_any_usual_unit` in `crates/grid/tests/inputs/import.rs`, seen to fail without the fix.
