# forged-day-proved

State: fixed. Rank 1.

- **Found by:** a model that [reviewed the verifier](../verifier-review.md).
- **How it showed:** Evidence for an easier day, given the real files' digest, passed `check` and `audit --proof` with a warning.
- **Cause:** Only the evidence's own word ties its stored day to the files.
- **Fix:** A set that holds only for the stored day fails.
- **Cost:** None today.
- **Test:** `a_proof_of_an_easier_day_is_refused_though_it_claims_these_files` in `crates/flexgate/tests/inputs.rs`.
