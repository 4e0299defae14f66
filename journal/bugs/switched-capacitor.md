# switched-capacitor

State: fixed. Rank 1.

- **Found by:** a model tester, on `59979ae`.
- **How it showed:** A capacitor bank switched in, and a certified dispatch gave 110% loading.
- **Cause:** `pandapower/controllers.rs` only warned of a controller that it didn't model.
- **Fix:** Every such controller in service is [refused by name](../unmodelled-equipment.md), unless `area.toml` locks it.
- **Cost:** The area has no set until the equipment is locked or modelled.
- **Test:** `a_controller_with_no_model_is_refused_unless_it_is_off_or_locked` in `crates/grid/tests/inputs/controls.rs`, seen to fail without the fix.
