# capacitor-widens-step

State: fixed. Rank 1.

- **Found by:** a model reviewer, before any release had it.
- **How it showed:** A regulator at the end of 20 km of line had a 4 Mvar capacitor behind it. In pandapower its taps hunted at 9 of 80 certified setpoints, up to 0.003 pu past a voltage limit.
- **Cause:** A step was widened only by the transformer's own drop. But it also raises the capacitor's power, and so the voltage in front of the regulator.
- **Fix:** The step [allows for the shunts behind the regulator](../../docs/internals/regulators.md#steps), and the band is widened if that step can jump it.
- **Cost:** The estimate goes by sizes, so it widens some bands needlessly, as behind a reactor. A network is refused where over 0.9 of a step would come back to it.
- **Test:** `the_band_holds_taps_that_a_capacitor_makes_hunt` in `crates/grid/tests/inputs/regulators.rs`, seen to fail without the fix.
