# import-charge-offset

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** An imported store of 1 to 4 MWh that reported 1 MWh was scheduled down to 0.008.
- **Cause:** `devices.csv` had no least charge, so `import` counted from `min_e_mwh`.
- **Fix:** `devices.csv` has `e_min_mwh`, and the other limits that a network file can state.
- **Cost:** New optional columns. Folders that were imported before must be imported again.
- **Test:** `a_flexible_element_is_the_same_after_import` in `crates/grid/tests/inputs/elements.rs`. Seen to fail without the fix.
