# manual-parallel-taps

State: fixed. Rank 1.

- **Found by:** a model tester, on `59979ae`.
- **How it showed:** Only one of two parallel transformers had a controller, and a certified dispatch gave 172% loading.
- **Cause:** Any tapped transformer from 60 kV was taken to regulate, in step with the rest.
- **Fix:** A transformer with no controller beside one that has one is [refused](../unmodelled-equipment.md), as are controllers that would run apart.
- **Cost:** The area has no set until the equipment is locked or modelled.
- **Test:** `a_substation_is_not_taken_to_regulate_against_its_file` in `crates/grid/tests/inputs/controls.rs`, seen to fail without the fix.
