# renumbering-moves-areas

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A renumbered case moved an area to another bus, and its line carried 167%.
- **Cause:** Nothing checked `interfaces.csv` or `loads.csv`.
- **Fix:** Both are checked against [where the buses went](../renumbering.md), and so are names such as `bus:4-7`.
- **Cost:** None.
- **Test:** `a_new_case_moves_no_area_and_no_profile_to_another_bus` in `crates/scheduler/src/inputs/tests.rs`. It was written with the fix,
  and only the script was seen to fail without it.
