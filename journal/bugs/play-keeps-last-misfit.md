# play-keeps-last-misfit

State: fixed. Rank 3.

- **Found by:** a model reviewer, before any release had it.
- **How it showed:** Plain `check` refused a few fresh, safe summaries of areas with both curves and dead bands.
- **Cause:** The play's sweeps read the responses' misfit from the prover's last proof. So `check` found a slightly different tolerance, and left the period to [the verifier](verifier-refuses-curves.md).
- **Fix:** They take it as 0.
- **Test:** `a_dead_bands_play_does_not_depend_on_the_proof_before` in `crates/certificate/src/physics/tests/responses.rs`, which fails without the fix.
