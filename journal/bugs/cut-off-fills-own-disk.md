# cut-off-fills-own-disk

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** Each forecast during a cut left a day of pages, until no summary could be saved.
- **Cause:** Old pages went only after an acknowledged summary.
- **Fix:** Before each run, files that neither the process nor a saved proof refers to are removed. No proof is saved once the gate has closed, and one that the registry refuses for good is removed.
- **Cost:** None.
- **Test:** `crates/area/src/runner/tests/proofs.rs`, `pages_stay_only_while_a_saved_proof_or_the_process_needs_them`. It failed with the fix taken out.
