# foreseen-move-hides-miss

State: fixed. Rank 1.

- **Found by:** a model tester, as a lead from reading. A model developer showed it by a test.
- **How it showed:** A load's forecast rose by 4%, of a stated 5%, and no device could make up for it. The outputs were scheduled with no warning, though the new forecast's own error could take the exchange 9% off, and `miss` allowed 5%.
- **Cause:** The judge of scheduled outputs dropped any offset beyond the tolerance, since `miss` has room for it. But that room is also the only one for the errors.
- **Fix:** The whole offset counts. So outputs that make up for it are preferred, and if there are none the area has the warning `miss`, as for any excess that it can't undo.
- **Cost:** One more search for the first period after such a move.
- **Test:** `a_move_that_nothing_makes_up_for_counts_against_the_claim` in `crates/area/src/runner/tests/margins.rs`, seen to fail without it.
