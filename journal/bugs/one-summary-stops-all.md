# one-summary-stops-all

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A box whose facets were scaled from 1e-9 to 1e9 skipped the cycle for all.
- **Cause:** The margin widened a tiny row by whole MW. The allowance for rounding in a huge row put every point in doubt, so the area stayed on its plan while the bound counted on it.
- **Fix:** Extreme rows are scaled to about 1 first. If a solve still fails, the areas with loose bounds go on fallback, and then all. Shrinking only the margin of tiny rows passed the script, but failed 12 of 900 seeded searches.
- **Cost:** A set that is flat along a row of over 10,000 is unusable.
- **Test:** `crates/optimiser/tests/day/sets.rs`, `a_facet_that_is_scaled_down_bounds_the_same_set`. Seen to fail without the fix. The seeded days have such sets too. No known set reaches the two last resorts, so a test in `crates/scheduler/src/plan.rs` makes the solve fail.
