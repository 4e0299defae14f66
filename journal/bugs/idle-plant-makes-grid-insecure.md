# idle-plant-makes-grid-insecure

State: fixed. Rank 3.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A secure grid was reported as insecure every night, since a solar park with a `response` was taken past its limit. Each
  trip of a becalmed wind farm's cable, behind a DC line, "leaves no power flow".
- **Cause:** A stated weight was kept where the range was empty. An island with no range has no slack.
- **Fix:** An idle plant has no weight (`Role::Idle`). Where no generator of an island can respond, DC lines hold its voltage, and one takes up to 1 MW.
- **Cost:** That 1 MW isn't studied at the line's other end. A larger imbalance still has no power flow, since DC lines keep their power.
- **Test:** `a_plant_that_can_give_nothing_neither_holds_a_voltage_nor_responds` and `a_becalmed_farm_behind_a_dc_line_outlasts_a_trip_unless_its_island_has_a_real_load`,
  in `crates/optimiser/tests/day/roles.rs`.
