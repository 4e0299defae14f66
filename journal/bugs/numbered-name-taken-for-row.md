# numbered-name-taken-for-row

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** `003` in `switching.csv` opened row 3, and not the line of that name. A cable carried 179%.
- **Cause:** Any number was a row.
- **Fix:** A number with a leading zero is the name, if there is one. A number that is one element's row and another's name is refused.
  A gateway's point is read alike. There `--check` refuses the second kind, and a running gateway reports it and keeps the row.
- **Cost:** Such files are refused, unless they are in force already.
- **Test:** `a_number_that_is_also_a_name_is_not_taken_for_a_row` in `crates/grid/tests/inputs/references.rs`. It was written with the fix,
  and only the script was seen to fail without it.
  For points, `tests/bugs/networks/numbered-point-taken-for-row.py` failed without it.
