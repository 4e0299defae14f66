# loss-overwrites-archive

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** When the registry used a cycle's number again, the earlier proof was replaced.
- **Cause:** The file's name has only that number.
- **Fix:** A different file of that name is first renamed to `cycle-N-DIGEST.proof`.
- **Cost:** None.
- **Test:** `crates/area/src/runner/tests/proofs.rs`, `a_cycle_that_comes_again_replaces_no_proof`. It failed with the fix taken out.
