# study-omits-branches-with-room

State: fixed. Rank 3.

- **Found by:** a model tester.
- **How it showed:** `study` listed only voltages as the tightest limits, while `congestion.csv` had a branch binding in all 96 periods.
- **Cause:** It counted loadings above 99.9% of a rating, which a branch that keeps room for the areas' errors never has.
- **Fix:** It also counts each period in which a rating binds in the intact grid.
- **Test:** `a_branch_that_binds_short_of_its_rating_is_among_the_tightest` in `crates/scheduler/src/study/changes.rs`.
