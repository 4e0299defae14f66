# pp-harmless-refused

State: fixed. Rank 3.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A user's own table with a `MultiIndex`, and `const_z` loads under `voltage_depend_loads=False`, were refused.
- **Cause:** Every table was parsed in one layout, and the option was not read.
- **Fix:** A table is parsed only if its columns could be an element's, and the option counts.
- **Cost:** None.
- **Test:** `what_changes_no_power_flow_is_not_refused` in `crates/grid/tests/inputs/elements.rs`. Seen to fail without the fix.
