# old-large-summary-refused

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** `check` refused summaries of 0.1.0 of a street grid of 626 buses, and of feeders of 1,901 and 2,601.
- **Cause:** Those of [street-grid-refused](street-grid-refused.md), [long-feeder-refused](long-feeder-refused.md) and [old-summary-refused](old-summary-refused.md).
- **Fix:** Their fixes. A tighter prover need not find an old proof's own pulls, so evidence 5 is first tried with that release's arithmetic, which is as sound and gives the same bits.
- **Cost:** The prover kept three small branches for evidence 5, until [the verifier took their place](../stored-proofs.md).
- **Test:** `old_summaries_of_every_shape_are_proved_again` in `crates/flexgate/tests/upgrade/files.rs`, on summaries that both releases made. `0e0760a` refuses the grid and both feeders of 0.1.0.
