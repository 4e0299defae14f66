# steep-curve-refused-under-error

State: open. Rank 3.

- **Found by:** a model developer, who put a test's Q(P) curve back to the slope from which it had been halved.
- **How it showed:** A plant of 2 MW absorbs 1.2 Mvar at full power and none at 1.6 MW. With a solar error of 20%, its area is refused for the current in its cable of 3 MVA.
  Newton's method finds every limit kept under any such cloud, which only relieves the cable.
- **Cause:** `Day::swings` takes the Q that a shortfall moves as the radius of a disc, so the proof must also allow for 1.2 MVA more along the flow.
- **Fix:** None was tried. The shortfall would need a direction in P and Q, in the tracer, the prover and the verifier.
- **Cost:** None. The area is on fallback, which is safe.
- **Test:** `a_steep_curve_that_is_safe_under_any_cloud_is_not_refused` in `crates/summariser/tests/summaries/curves.rs` is an expected failure.
