# street-grids-overstate-miss

State: open. Rank 3.

- **Found by:** the test of [miss-blows-up-in-meshes](miss-blows-up-in-meshes.md), whose first limit was three times the stated errors.
- **How it showed:** In 19 of 40 generated street grids, some period's `miss` was over three times the sum of its stated errors, and up to 5.8 times. The schedule keeps room for all of it.
- **Cause:** Both bounds rest on the tube, which is wide in a street grid.
- **Fix:** None yet. A bound for each cell, or a narrower tube round one blend, might help.
- **Test:** `a_street_grids_miss_is_of_the_size_of_its_stated_errors`, which is expected to fail.
