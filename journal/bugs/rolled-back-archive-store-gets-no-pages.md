# rolled-back-archive-store-gets-no-pages

State: fixed. Rank 3.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** After the store was rolled back, three new proofs had receipts, and none could be retrieved.
- **Cause:** Each proof handed on to the next a list of the pages that the store had once given back.
- **Fix:** That list lasts for one look, and pruning uses none.
- **Cost:** A new proof's shared pages are read back too.
- **Test:** `a_new_proof_is_stored_whole_though_the_store_has_lost_the_pages_that_it_shares` in
  `crates/area/src/runner/tests/proofs/uploader.rs`, which failed before the fix.
