# tight-play-gets-only-coarse

State: fixed. Rank 3.

- **Found by:** a model reviewer.
- **How it showed:** About 1 in 20 random areas whose stores must follow the interface's voltage got no full summary. The message said that a period would miss by 0.0002 MVA, and may by 0.0159. The one that was kept got a coarse summary, so its day is feasible. `0e0760a` refuses it too.
- **Cause:** With 80% of the headroom as play, a centre kept the limits only if a second battery ran at full power one way at each end of the band. Its exchange swung by 10 MVA, and no facets fitted a set so far from its centre.
  In a day of under 18 periods, the last hub also needed more energy than any one period was allowed. The message blamed the swing whatever had failed.
- **Fix:** A centre with play gives up slack to hold its exchange still. If it can't, play is tried at 95%. Before a refusal, a period may use its share of 0.9 of the day's energy. The message gives a swing only if that is too large.
  A steep floor for the distant centre changed no verdict in 800 areas, and was taken out. No bound changed: the checker proves whatever the search finds.
- **Cost:** Such a day's stores may have only 5% of their headroom left for `energy_use`. [Days that need still more](last-of-the-charge-refused.md) are refused.
- **Test:** `a_day_that_needs_nearly_all_of_a_stores_charge_is_certified` and `a_centre_that_swings_for_a_little_slack_does_not_cost_the_set` in `crates/summariser/tests/summaries/play.rs`. One of them failed with each part of the fix taken out.
  `tests/bugs/certify/tight-play-gets-only-coarse.py` has the reviewer's meshed area, which is now certified, as are all 10 of 400 random ones that had got that message.
