# line-drop-compensation

State: fixed. Rank 1.

- **Found by:** a model tester, on `59979ae`.
- **How it showed:** The busbar's setpoint left the band, and a voltage was 0.006 pu out of range.
- **Cause:** `pandapower/controllers.rs` only warned of a controller that it didn't model.
- **Fix:** Every such controller in service is [refused by name](../unmodelled-equipment.md), unless `area.toml` locks it. So is a setpoint outside the band.
- **Cost:** The area has no set until the equipment is locked or modelled.
- **Test:** `a_controller_with_no_model_is_refused_unless_it_is_off_or_locked` in `crates/grid/tests/inputs/controls.rs`, seen to fail without the fix.
