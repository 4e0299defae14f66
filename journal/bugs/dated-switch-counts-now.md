# dated-switch-counts-now

State: fixed. Rank 1.

- **Found by:** a model tester, on `28777fa1`.
- **How it showed:** A row of `switching.csv` had tomorrow's date in a column `from`. The cable counted at once, and outputs put 6 MW on one cable of 4 MVA.
- **Cause:** An area's lists passed over every spare column, with no warning.
- **Fix:** As for [out-of-service-column-ignored](out-of-service-column-ignored.md). The column is refused, since a day has one layout.
- **Cost:** Planned work can't be stated ahead yet.
- **Test:** `so_is_one_that_may_say_when` in `crates/grid/tests/inputs/spare.rs`. The tester's script fails on 0.5.0.
