# misspelt-limit-ignored

State: fixed. Rank 2.

- **Found by:** a model developer, reading `devices.csv`'s new columns.
- **How it showed:** A column such as `min_e_mwh` or `Pmax` was taken for a spare one, so its limit would count for nothing, with no message.
- **Cause:** A spare column was suspect only if a usual one was missing. The rare ones are nearly always missing.
- **Fix:** A spare column is refused if it is one slip from a rare one that the file lacks, or has its words in either order, with any unit or none. Earlier editions are read as before.
- **Cost:** Such a column must be renamed, even if it is only a note.
- **Test:** `a_misspelt_limit_is_not_taken_for_a_spare_column` in `crates/grid/tests/inputs/tables.rs`. It was not run without the fix.
