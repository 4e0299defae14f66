# curve-column-ignored

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A column headed `Q(U)` was dropped, and a cable carried 115%.
- **Cause:** Only a spare column's name was looked at.
- **Fix:** A spare column is refused if its cells are curves, or if its name's gist is a control and a cell is filled. Any other gets a
  warning.
- **Cost:** Such files are refused, unless they are in force already.
- **Test:** `a_spare_column_that_holds_a_curve_is_refused_and_any_other_is_listed` in `crates/grid/tests/inputs/whole_ranges.rs`. It was
  written with the fix, and only the script was seen to fail without it.
