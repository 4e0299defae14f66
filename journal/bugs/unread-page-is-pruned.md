# unread-page-is-pruned

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** Reads of one page of an old proof failed for a few seconds. The proof and its pages were pruned with no `fault`, and
  what `retrieve` gave could not be proved.
- **Cause:** A page that couldn't be read was taken for lost, and the rest for the whole.
- **Fix:** Pruning takes a `Verified`, which needs every page that the proof names to be read back. What can be read is still stored, but
  the proof stays, with a `fault`, and the others are pruned. Pages that only the store has are written back first. `retrieve` fails for a
  part of a proof.
- **Cost:** A proof that is damaged for good is a `fault` until it is moved out of the archive. Earlier receipts are void, so each proof is
  checked once more.
- **Test:** `a_proof_with_a_page_that_cannot_be_read_is_a_fault_and_is_not_pruned` in `crates/area/src/runner/tests/proofs/uploader.rs`, which
  failed before the fix.
