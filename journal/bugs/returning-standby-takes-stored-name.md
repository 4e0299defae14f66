# returning-standby-takes-stored-name

State: fixed. Rank 2.

- **Found by:** a model tester, as a lead. A model developer reproduced it.
- **How it showed:** A second archive with another proof of the same cycle took that name in a shared store. The right proof was set aside, and stayed so. It was shown on the library, not on separate processes.
- **Cause:** A copy sent its proofs as soon as it started, before the archives were compared.
- **Fix:** One of a pair displaces nothing until it is active, or its archive has been compared with the active copy's. The audit gives a name back.
- **Cost:** A lone standby waits to store such a proof.
- **Test:** `a_stored_proof_keeps_its_name_against_a_copy_that_is_unsure_and_regains_it_from_any`, which failed without the fix.
