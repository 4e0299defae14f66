# csv-quoted-decimal-comma

State: fixed. Rank 3.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** `"1,125"` was refused though other cells showed the decimal comma.
- **Cause:** Commas between cells, and ids such as `3.1`, counted as showing a point.
- **Fix:** The delimiter counts only if no cell shows a comma, and ids never do.
- **Cost:** None.
- **Test:** `only_numbers_show_the_decimal_mark` in `crates/grid/tests/inputs/tables.rs`. Seen to fail without the fix.
