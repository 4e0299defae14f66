# tripped-converter-holds-voltage

State: fixed. Rank 1.

- **Found by:** a model tester, in the fix of [idle-plant-makes-grid-insecure](idle-plant-makes-grid-insecure.md). No release has it.
- **How it showed:** A becalmed farm with two converters was called secure, though either's trip loads a branch to 129%.
- **Cause:** A DC line that had tripped still held its bus's voltage.
- **Fix:** An island that rests on DC lines has no power flow once it loses one, as before that fix.
- **Cost:** Such a trip is called unsecured even if another converter could carry the island.
- **Test:** `a_becalmed_farm_behind_a_dc_line_outlasts_a_trip_unless_its_island_has_a_real_load` in `crates/optimiser/tests/day/roles.rs`, which had asserted the mistake.
