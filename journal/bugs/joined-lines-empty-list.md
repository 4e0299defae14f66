# joined-lines-empty-list

State: fixed. Rank 1.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** `curl -d` took the line ends out of an `outages.csv` that ended in a label. It got 200 and counted as empty, and a line carried 124%.
- **Cause:** The one long line was a header, and any column with no cells passed.
- **Fix:** With no rows, only a column whose name is known passes. With no line end either, it must be spelt plainly, since the first row's first cell would end it.
- **Cost:** An empty list whose header has an unlisted column is refused.
- **Test:** `a_list_that_has_lost_its_line_ends_is_refused` in `crates/grid/tests/inputs/spare.rs`, and `tests/bugs/inputs/joined-lines-empty-list.py`.
