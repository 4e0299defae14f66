# fast-prover-has-last-word

State: fixed. Rank 2.

- **Found by:** the model that [reviewed the verifier](../verifier-review.md).
- **How it showed:** By reading. A mistake in the fast prover would pass both `summarize` and `check`. That review left out its bounds.
- **Cause:** By default, what the fast prover accepted never reached the verifier.
- **Fix:** `check`, `reprove` and `audit --proof` ask the verifier alone. `--quick` is the old default. A new summary still rests on the fast prover, since the verifier can't meet a gate.
- **Cost:** A day of 3,000 buses takes [160 to 2,200 CPU s](../../docs/internals/verifier.md#limits) to check, where it took a few.
- **Test:** `the_fast_prover_is_trusted_only_on_request`. We have no unsafe summary that only the fast prover accepts.
