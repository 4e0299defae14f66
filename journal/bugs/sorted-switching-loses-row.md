# sorted-switching-loses-row

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A row that sorting had put above the header was dropped, and a cable carried 179%.
- **Cause:** It counted as data only if a row below had a number in that column too.
- **Fix:** A title that names a branch is refused. So is a reading above the header of the scheduler's `meter.csv`.
- **Cost:** Such files are refused, unless they are in force already.
- **Test:** `a_switched_row_that_was_sorted_above_the_header_is_refused` in `crates/area/src/runner/tests/networks.rs`. It was written with
  the fix, and only the script was seen to fail without it.
