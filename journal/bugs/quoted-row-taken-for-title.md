# quoted-row-taken-for-title

State: fixed. Rank 3.

- **Found by:** a model tester, on the fix of `broken-row-taken-for-title`. `0e0760a` has it too.
- **How it showed:** A device that was typed into one cell of a spreadsheet, above the header, was dropped with no warning.
- **Cause:** A title was split again only by delimiters other than the file's own.
- **Fix:** It is split by each.
- **Cost:** None.
- **Test:** `a_title_with_a_number_is_told_from_a_device_with_blank_cells` in `crates/grid/tests/inputs/tables.rs`, seen to fail without the fix.
