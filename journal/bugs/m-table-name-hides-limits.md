# m-table-name-hides-limits

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** `mpc.zone_limits` was passed over in silence.
- **Cause:** Any one descriptive word in a name excused a table.
- **Fix:** The name's last meaningful word must describe, and none may speak of limits.
- **Cost:** A few more harmless tables need `mpc.NAME = [];`.
- **Test:** `a_table_of_limits_is_refused_whatever_else_it_is_named_for` in `crates/grid/tests/inputs/limits.rs`. Seen to fail without the
  fix.
