# slight-overload-unproven

State: fixed. Rank 1.

- **Found by:** the developer (a model) of [wide-surplus-unproven](wide-surplus-unproven.md), by bisecting for the edge of a violation, with the optimiser alone. It is what remains of that bug.
- **How it showed:** With 380 generated areas and a surplus of 0.381855 of their peaks, a branch is overloaded by 3 kW, and all six solves end `Failed`. By the code, every area then goes on fallback, or the cycle is skipped. At 0.381836 there is a schedule with no violation, and at 0.3825 one with an overload of 0.1 MW. Overloads of 3 to 23 kW failed, so the band is under 0.2% of the surplus. The code before that fix failed there too. Bisections with 16 to 100 areas found no such day.
- **Cause:** A violation must be proven unavoidable. Under 2 kW that is waived, but a little above it the penalty is so small that the bound doesn't get close enough. With steady damping the solve crawls, and with less it swings.
- **Fix:** The proof no longer decides publication: [the least violation found is published](../least-violation.md), marked `unproven`, with an alarm. The bound is no tighter. These had failed to tighten it: floors of the damping from 0.1 down to 0.0001, aiming for a gap of 5% of the penalty, a penalty 30,000 times the ordinary one, and 200 steps. Waiving the proof for larger overloads would only move the band, and could publish an avoidable one.
- **Cost:** A published violation may now be avoidable, and then says so.
- **A lead:** The stated cost of a lawful day at the very edge was sometimes far from its neighbours', such as 240,000 beside 190,000. Imbalances under the tolerance were priced at the stricter penalties. They are stated at the ordinary ones now, and four days across the edge are within 2%.
- **Test:** `a_surplus_that_overloads_a_large_grid_by_a_few_kw_gets_a_schedule_at_its_neighbours_cost`, in `crates/optimiser/tests/day/surplus.rs`. Its days were the expected failure.
