# street-grid-refused

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A lightly loaded street grid of 40 by 40 junctions was "too near voltage collapse".
- **Cause:** The radii that enclose rounding multiply with every pivot of the elimination, and each joins M.
- **Fix:** Where a pivot's radius passes 2⁻³⁸ of it, the elimination runs again on pairs of `f64`, from the branches' own numbers. Each operation still encloses its exact result: a sum loses at most 5u² of its terms and a product 16u², against an allowance of 64u², and an inverse is bounded by its residual. The radii still compound, from a start that is 10¹⁵ times smaller, so they must tell again at some size. Grids of 50 and 58 a side leave out 0.3 and 0.4 MVA, and one of 70 is certified but leaves out 4.2, for a cause that was not traced.
- **Cost:** A second, slower elimination for such meshes, once for each summary.
- **Test:** `a_large_street_grids_rounding_does_not_compound` in `crates/summariser/tests/summaries/feasible.rs`, seen to fail without the fix. `fine.rs` tests its radii on identities.
