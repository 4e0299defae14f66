# export-differs-from-screen

State: fixed. Rank 2.

- **Found by:** a model tester, on `28777fa1`.
- **How it showed:** After a gate, the exported totals were 739.44 and the table's 645.48.
- **Cause:** Each export read the statement afresh.
- **Fix:** The console keeps both files of what it shows, and exports those. To read again and compare was weighed, but late readings would often fail it.
- **Cost:** Up to 256 MB of the console's memory, and the newest statement.
- **Test:** `test_an_export_is_the_commands_statement` in `crates/console/browser`, which fails on 0.5.0.
