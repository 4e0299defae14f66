# mask-rates-one-branch

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** `mpc.branch([true true], 6) = 5` rated only the first branch.
- **Cause:** `true` was the number 1.
- **Fix:** A matrix knows whether it is a mask, through variables, joins and assignments, and a mask marks places.
- **Cost:** None.
- **Test:** `true_and_false_mark_places_in_a_subscript` in `crates/grid/tests/inputs/matpower.rs`. Seen to fail without the fix.
