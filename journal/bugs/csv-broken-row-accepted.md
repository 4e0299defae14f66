# csv-broken-row-accepted

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** `1,5` was read as 1 MW and 5 Mvar, and an open quote dropped every later row.
- **Cause:** Spare blank cells were always allowed, and a cell could run to the end of the file.
- **Fix:** A spare blank cell passes only if every row has it, and no two cells could be a split number. A cell that runs over a line which
  could be a row is refused.
- **Cost:** Rows of whole numbers that end in a comma which the header lacks are refused.
- **Test:** `a_slip_that_moves_cells_or_hides_rows_is_refused` in `crates/grid/tests/inputs/tables.rs`. Seen to fail without the fix.
