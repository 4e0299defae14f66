# counted-names-hide-moved-branch

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** Lines were named "Line 0", "Line 1" by their export. A new spur was listed first, and took over the row of
  `switching.csv`. A cable carried 179%.
- **Cause:** `is_same` let a name decide alone.
- **Fix:** A name decides nothing if it holds its element's index and has stayed with that index, or if it has a digit and an element with
  the old buses and figures is still there. Buses and figures then decide.
- **Cost:** A line whose own name happens to hold its index must be named again if its buses change.
- **Test:** `a_name_that_an_export_counts_hides_no_move` in `crates/grid/tests/inputs/references.rs`.
