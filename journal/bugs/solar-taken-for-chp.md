# solar-taken-for-chp

State: fixed. Rank 1.

- **Found by:** a model tester, on `60f8fee`. `0e0760a` gave every controllable `sgen` of a network file the solar error.
- **How it showed:** A controllable plant of type `Rooftop PV` with a `min_p_mw` was read as a `chp`. It got no room for its error, and a line reached 127%.
- **Cause:** Sun counted only at the start of a name, by the rule for what `--flexible` offers. There the safe side is the other one.
- **Fix:** One test guards both ways of being firm, as a `chp` and as a fixed plant: no stem for sun or wind anywhere in `type` or `profile`. That [left out plants of an unknown type](unknown-plant-taken-for-chp.md).
- **Cost:** A machine whose `type` or `profile` holds such a stem, as `Windsor` does, is read as a plant of the weather.
- **Test:** `a_plant_with_a_least_output_is_a_machine_only_if_it_names_a_fuel` in `crates/grid/tests/inputs/elements.rs`, seen to fail without the fix.
