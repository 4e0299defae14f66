# fast-prover-has-last-word

State: open. Rank 2.

- **Found by:** the model that [reviewed the verifier](../verifier-review.md).
- **How it showed:** By reading. A mistake in the fast prover would pass both `summarize` and `check`. That review left out its bounds.
- **Cause:** By default, what the fast prover accepts never reaches the verifier.
- **Fix:** None. `check --verifier-only` asks the verifier, but a large mesh then takes minutes.
- **Cost:** None.
- **Test:** None of its own, since we have no unsafe summary that only the fast prover accepts. The expected failure `tests/bugs/certify/verifier-refuses-busbar-capacitor.py` does show `check` passing a summary that the verifier refuses.
