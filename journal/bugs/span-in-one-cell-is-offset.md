# span-in-one-cell-is-offset

State: fixed. Rank 1.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** An outage's `from` of `2027-01-10 10:00-23:59` began a day late, and a line of 100 MVA got 150 MW.
- **Cause:** The span's end was read as an offset.
- **Fix:** In `outages.csv` and `orders.csv`, an offset that no place has is refused. So is one that could be the end of a span, in a cell with a space and no seconds and with no `until`. A stored list stays in force, with an alarm.
- **Cost:** An open outage from early in an American morning needs its seconds, or a `T`.
- **Test:** `a_span_in_one_cell_is_refused_and_a_true_offset_or_a_far_end_is_not` in `crates/scheduler/src/inputs/tests/lists.rs`, and `tests/bugs/inputs/span-in-one-cell-is-offset.py`.
