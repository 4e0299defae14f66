# hopeless-reserve-costs-others

State: open, and mostly mended. Rank 2.

- **Found by:** a tester (a model), who listed the loss of more plant than the rest could make up.
- **How it showed:** 14, 12 and 4 contingencies were left unsecured on three small grids where one had to be, and 76 on RTS-GMLC. All were named.
- **Cause:** Only a flow's guard could be conceded, so flows gave way to a reserve that still wasn't met.
- **Fix:** The largest responses are conceded too, and before any flow whose excess is less. So is what presses on a neighbouring period through the ramps. That leaves 1, 1, 3 and 8, and those 8 are all large generators.
- **Left:** Two of the 3 could probably be secured. One loads a branch to 100.7% at most, in two periods, and the other lacks 0.17 MW in one.
- **Cost:** Such a day is solved up to five times.
- **Test:** `nor_does_a_loss_of_more_plant_than_the_rest_can_make_up`, in `crates/optimiser/tests/day/secure.rs`.
