# hopeless-reserve-costs-others

State: fixed. Rank 2.

- **Found by:** a tester (a model), who listed the loss of more plant than the rest could make up.
- **How it showed:** 14, 12 and 4 contingencies were left unsecured on three small grids where one had to be, and 76 on RTS-GMLC. All were named.
- **Cause:** Only a flow's guard could be conceded, so flows gave way to a reserve that still wasn't met. And only a broken guard could, so a contingency that was lost in 58 periods was just secured in another, at the cost of two others.
- **Fix:** The largest responses are conceded too, and so is what presses on a neighbouring period through the ramps. A last solve all but drops what is lost for much of the day, round each period where a rarer one is lost.
  Each of the tester's six small grids is now left with the one. Lower conceded penalties alone changed nothing.
- **Cost:** Such a day is solved up to six times. From 500 buses there is no last solve.
- **Test:** `nor_does_a_loss_of_more_plant_than_the_rest_can_make_up` and `what_is_lost_for_most_of_the_day_is_not_secured_once_at_the_cost_of_others`, in `crates/optimiser/tests/day/secure.rs`.
