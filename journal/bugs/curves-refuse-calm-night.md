# curves-refuse-calm-night

State: fixed. Rank 2.

- **Found by:** a model tester, on `28777fa1`.
- **How it showed:** An area of 2,351 buses with 161 rooftops on the Q(U) curve was refused as too rigid on a night with no wind.
- **Cause:** It has three loops, so its proof has gaps at the curves' knees. They add 85 kVA to the exchange's error, where a nudge may have 64. The last resort proved sets with some length in Q, but the search passed over each as too narrow for its nudge.
- **Fix:** The largest such set is kept, and serves where the period would otherwise be refused.
- **Tried:** A hub at the plan, and the walls of the hull. Neither changed it.
- **Cost:** Its set is small, and has the largest tolerance. It needs the last resort, so its periods are not kept for the next cycle. That area's rings are now [compared](../comparison-in-rings.md), so only other networks pay this.
- **Test:** `a_set_that_is_narrow_for_its_nudge_is_better_than_a_refusal` in `crates/summariser/tests/summaries/lenses.rs`.
