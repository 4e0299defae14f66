# study-differs-from-published

State: fixed. Rank 3.

- **Found by:** a model tester, on `daff40f1`. `3ab0db88` does the same, and 0.5.0 doesn't.
- **How it showed:** On `case588_sdet` with ramps and 40 contingencies, `study` with no edits gave a cost that was 260 to 1,330 above the published 657,000.
- **Cause:** `study --save` rebuilt the gate from the schedule and the areas' present state, which lack the drift that each had declared. For an area on fallback it then guessed the room for errors from the size of its exchange, and kept another amount than the scheduler had.
- **Fix:** It saves what the gate froze, which the registry keeps. That also gives each area its own fallback and terms of that time.
- **What is left:** The tester's files were not kept, so this cause is inferred from the releases that show it. On the same grid with small generated areas, 15 cycles' studies came within 7 of the published cost before the fix. That much remains, since a schedule that [went on from a rehearsal](../head-start.md) is as good as the study's but not the same.
- **Test:** `a_study_keeps_the_room_that_an_area_on_fallback_had_declared`.
