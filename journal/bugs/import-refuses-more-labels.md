# import-refuses-more-labels

State: fixed. Rank 3.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** `import` refused rows labelled by seconds since 1970, ISO durations, `00:15:00.000` or rounded hours. `0e0760a` took them by position.
- **Cause:** `labels.rs` had its own parser for two forms of clock, and allowed no rounding.
- **Fix:** jiff parses clocks and durations. A number may be off by 0.01, up to a quarter of a step. A count since 1970 is a time, in any unit from seconds to nanoseconds.
- **Cost:** With such a count, `--start` picks the row for that time, where `0e0760a` took the first.
- **Test:** `a_count_since_1970_is_a_time_in_any_unit`, `hours_may_be_rounded` and `labels_may_count_the_time_that_has_passed_in_any_usual_unit` in `crates/grid/tests/inputs/import.rs`, seen to fail without the fix.
