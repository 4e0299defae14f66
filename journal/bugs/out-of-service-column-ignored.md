# out-of-service-column-ignored

State: fixed. Rank 1.

- **Found by:** a model tester, on `28777fa1`.
- **How it showed:** A `devices.csv` marked a battery `in_service` False. The battery was dispatched, the area passed, and its line reached 122%.
- **Cause:** Spare columns were refused only if they seemed to hold a curve or a misspelt limit.
- **Fix:** Every list refuses, by name, a spare column that may say whether, when or how much a row counts. [The rule](../spare-columns.md) is in `crates/grid/src/table/spare.rs`.
- **Cost:** Some labels must be renamed. A file that is in force at the upgrade stays so under the alarm `misread`, and its device still counts until the file is replaced.
- **Test:** `crates/grid/tests/inputs/spare.rs`, and the scheduler's `so_is_any_list_with_a_column_that_may_say_whether_or_how_much_a_row_counts`. The tester's script fails on 0.5.0.
