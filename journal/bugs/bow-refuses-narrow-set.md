# bow-refuses-narrow-set

State: fixed. Rank 2.

- **Found by:** its developer, in one of the public fleet's 196 forecasts with Q(U).
- **How it showed:** A feasible area was refused as too rigid, on a night when only Q was free.
- **Cause:** The curves' knee bowed the exchange within the band, by twice the set's width in P. The edges at each tip were then charged to the side walls, which crossed.
- **Fix:** A narrow set that is proved by comparison networks is also tried as a sliver. See [the journal](../comparison-prover.md#two-cliffs).
- **Cost:** One more choice of facets in such a period. It saves proofs elsewhere, since fewer fail.
- **Test:** `a_bow_that_is_deeper_than_a_set_is_wide_leaves_the_rest_of_its_length` in `crates/summariser/tests/summaries/lenses.rs`. Its area is refused without the fix.
