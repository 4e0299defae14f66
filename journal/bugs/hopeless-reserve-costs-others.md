# hopeless-reserve-costs-others

State: open, and mostly mended. Rank 2.

- **Found by:** a tester (a model), who listed the loss of more plant than the rest could make up.
- **How it showed:** 14, 12 and 4 contingencies were left unsecured on three small grids where one had to be, and 76 on RTS-GMLC. All were named.
- **Cause:** Only a flow's guard could be conceded, so flows gave way to a reserve that still wasn't met.
- **Fix:** The largest responses are conceded too. That leaves 1, 1, 3 and 9. Two of the 3 could be secured, where the hopeless one has no power flow. Eight of the 9 are large generators, and one line outage is left at 101.5%, from 131%.
- **Cost:** Such a day is solved up to five times.
- **Test:** `nor_does_a_loss_of_more_plant_than_the_rest_can_make_up`, in `crates/optimiser/tests/day/secure.rs`.
