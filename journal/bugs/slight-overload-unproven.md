# slight-overload-unproven

State: open. Rank 1.

- **Found by:** the developer (a model) of [wide-surplus-unproven](wide-surplus-unproven.md), by bisecting for the edge of a violation, with the optimiser alone. It is what remains of that bug.
- **How it showed:** With 380 generated areas and a surplus of 0.381855 of their peaks, a branch is overloaded by 3 kW, and all six solves end `Failed`. By the code, every area then goes on fallback, or the cycle is skipped. At 0.381836 there is a schedule with no violation, and at 0.3825 one with an overload of 0.1 MW. So the band is under 0.2% of the surplus.
- **Cause:** Half of a violation's penalty must be proven unavoidable. Under 2 kW that is waived, but a little above it the penalty is so small beside the day's cost that the bound doesn't get close enough. That is read from the code and the solves' endings.
- **Fix:** None. One attempt had the stricter solves aim for a gap of a quarter of the penalty, whatever the savings allow. It was taken out again, and the test below was added. Waiving the proof for larger overloads would only move the band, and could publish an avoidable one.
- **Cost:** None.
- **Test:** `a_surplus_that_overloads_a_large_grid_by_a_few_kw_still_defeats_the_solve`, in `crates/optimiser/tests/day/surplus.rs`, is expected to fail.
