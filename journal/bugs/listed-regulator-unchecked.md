# listed-regulator-unchecked

State: fixed. Rank 2.

- **Found by:** its author and a model tester, before any release had it.
- **How it showed:** An entry of `regulators` for the substation's own transformer was ignored, and a new network file could point one at another branch. A row number in quotes got "there is no branch", and `validate` counted 798 branches for 783.
- **Cause:** Nothing checked the entries against the substation or the last file, and the count took in the model's own branches.
- **Fix:** Both entries are refused, the message says to drop the quotes, and the count is of the file's branches.
- **Test:** `a_listed_regulator_is_neither_ignored_nor_moved` in `crates/grid/tests/inputs/regulators.rs`.
