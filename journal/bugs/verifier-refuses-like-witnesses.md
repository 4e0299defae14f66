# verifier-refuses-like-witnesses

State: fixed. Rank 3.

- **Found by:** a model, when a property test failed during a run of the mutants.
- **How it showed:** `tighter_bounds_never_cause_a_refusal` failed after 43,000 cases, and so now and then in CI. No area has shown it.
- **Cause:** Several like witnesses make a cell's matrix so nearly singular that its solution fails its own check.
- **Fix:** The quadratic is concave between two such witnesses, so the two faces that lack one then decide. Lowering the diagonal by other shares did not help.
- **Cost:** None.
- **Test:** `witnesses_that_are_nearly_alike_cause_no_refusal`.
