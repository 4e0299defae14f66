# zero-plant-called-generous

State: fixed. Rank 3.

- **Found by:** a model tester, on `28777fa1`.
- **How it showed:** A plant of 0 MW, which `import` writes with no profile, raised the standing alarm that the area's sets may be generous.
- **Cause:** The doubts about devices went by empty cells alone.
- **Fix:** A device that can neither give nor draw active power raises none of the four.
- **Test:** `a_device_with_no_power_makes_no_set_generous` in `crates/grid/tests/inputs/survey.rs`. The tester's script fails on 0.5.0.
