# unknown-plant-taken-for-chp

State: fixed. Rank 1.

- **Found by:** a model tester, on the fix of `solar-taken-for-chp`. `0e0760a` holds.
- **How it showed:** A controllable plant of type `WT` or `Fotovoltaik` with a `min_p_mw` was read as a `chp`. It got no room for its error, and a line reached 127%.
- **Cause:** A word that the reader didn't know made the plant firm. No list of words for the weather can be whole.
- **Fix:** A plant is a `chp` only if it names a fuel, by the one rule that fixed plants have.
- **Cost:** A machine with no such `type` or `profile` gets the solar error. Give it the type `CHP`.
- **Test:** `a_plant_with_a_least_output_is_a_machine_only_if_it_names_a_fuel` in `crates/grid/tests/inputs/elements.rs`, seen to fail without the fix.
