# idle-plant-makes-grid-insecure

State: open. Rank 3.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A secure grid was reported as insecure every night, since a solar park with a `response` was taken past its limit. Each
  trip of a becalmed wind farm's cable, behind a DC line, "leaves no power flow".
- **Cause:** A stated weight was kept where the range was empty. An island with no range has no slack.
- **Fix:** An idle plant has no weight (`Role::Idle`). The becalmed island is left.
- **Cost:** None.
- **Test:** `a_plant_that_can_give_nothing_neither_holds_a_voltage_nor_responds` in `crates/optimiser/tests/day/roles.rs`. The script with
  `--offshore` shows what is left.
