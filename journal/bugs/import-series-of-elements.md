# import-series-of-elements

State: fixed. Rank 3.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A controller whose elements were a pandas Series was refused.
- **Cause:** A saved Series was not unpacked.
- **Fix:** Lists, arrays, indices and series are all unpacked in one place.
- **Cost:** None.
- **Test:** `a_controllers_elements_may_be_a_series` in `crates/grid/tests/inputs/import.rs`. Seen to fail without the fix.
