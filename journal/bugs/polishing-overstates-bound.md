# polishing-overstates-bound

State: fixed. Rank 1. It was in no release.

- **Found by:** A drill of 3,800 areas on 2,869 buses, with ramps and every branch's outage.
- **How it showed:** In 4 of 11 schedules `cost_lower_bound` equalled `cost`, which caps it. From 500 buses, with ramps, a solve could end early as `optimal` on a false proof. `cost_on_plan` had the same error. No limit depends on either.
- **Cause:** [Polishing](../corridors.md) moves a period's outputs before the bound is taken. The ramps' part of the Lagrangian was still that of the old outputs, so the sum was off by each toll times its unit's move, either way. On a replay of that grid it was mostly 0.1% of the savings, and in one cycle of four 1.3%. That cycle ended a step early, and claimed 99.7% where it had proved 98.4%. The replay never showed the two equal; the small solves below did. We first suspected the guards that settling fits again.
- **Fix:** The ramps are measured again after polishing, and once more when the periods are put back. Of 720 small solves, most of them hurried, 27 had a bound above a known schedule's cost, and now none has. The drill was not run again.
- **Cost:** Two passes over the outputs for each bound, and the steps that a false proof had saved.
- **Test:** `with_ramps_no_schedule_costs_less_than_the_bound`, in `crates/optimiser/tests/day/large.rs`.
