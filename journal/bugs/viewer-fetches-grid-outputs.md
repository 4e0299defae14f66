# viewer-fetches-grid-outputs

State: fixed. Rank 3.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** `Fetch` gave a viewer the grid's outputs, which `ReadSchedule` withheld.
- **Cause:** The two calls had different rules.
- **Fix:** Viewers and administrators read everything, by both.
- **Cost:** None.
- **Test:** `areas_and_operators_learn_nothing_of_the_grids_elements` in `crates/registry/tests/api/parties.rs`. That was written after the
  fix, and not seen to fail. The tester's script fails on `7cef2689`, and holds now.
