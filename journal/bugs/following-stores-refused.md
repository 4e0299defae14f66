# following-stores-refused

State: fixed. Rank 3.

- **Found by:** the developer of [stores-must-differ-refused](stores-must-differ-refused.md), and by holding refusals against a linear program over power flows.
- **How it showed:** "No dispatch keeps" for a feasible day on which a store must follow the interface's voltage. Of 400 random areas of five buses with such a store and a peak of load or generation, 29 were certified. With no peak, 255 were.
- **Cause:** Play was only ever given round the stores' rest. And where a bus's limits are close together, a centre misses the slack that it aims for. The tracer then took it for infeasible,
  didn't solve the band's other end, and reported the first end's slack for both. The proof refused that centre.
- **Fix:** Before a refusal the baseline shifts energy again, with part of each store's range set aside for play. The tracer solves the other end of any centre that has slack.
  Now 327 and 356 are certified. The linear program finds a day for one of the rest, which needs [95% of its store](last-of-the-charge-refused.md). No bound changed.
- **Cost:** A day with a band and stores that is refused for lack of energy takes longer, by up to five more searches. One that breaks a limit whatever the stores do doesn't.
- **Test:** `a_store_may_both_follow_the_voltage_and_shift_energy` and `a_bus_whose_limits_are_close_together_gets_a_dispatch_for_each_end` in `crates/summariser/tests/summaries/play.rs`. Each failed with its part of the fix taken out.
  `referee safety` found no unsafe point on 24 such areas of 96 periods, 22 of which had been refused.
