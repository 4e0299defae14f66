# pruning-takes-new-proofs-pages

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** An area came back after three days, and archived its last proof while it pruned the old ones. Four of that proof's five
  files of pages were deleted.
- **Cause:** The files that were needed were listed before the old proofs were sent.
- **Fix:** Archiving and removal take turns, and the proofs are listed in the turn that removes pages. A proof is removed only if its file
  still has the bytes that were stored.
- **Cost:** None.
- **Test:** `a_proof_that_is_archived_during_a_pruning_keeps_its_pages` in `crates/area/src/runner/tests/proofs/uploader.rs`, which failed
  before the fix.
