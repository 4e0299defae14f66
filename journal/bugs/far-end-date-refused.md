# far-end-date-refused

State: fixed. Rank 3.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** An `until` of `9999-12-31T23:59:59Z` was told that it needed the form that it had.
- **Cause:** The last time that can be held is on the 30th.
- **Fix:** Such an `until` means no end.
- **Cost:** None.
- **Test:** `a_span_in_one_cell_is_refused_and_a_true_offset_or_a_far_end_is_not` in `crates/scheduler/src/inputs/tests/lists.rs`, and `tests/bugs/inputs/far-end-date-refused.py`.
