# new-archive-store-lacks-proofs

State: fixed. Rank 2.

- **Found by:** a model tester, on `785edf13`.
- **How it showed:** After `archive_store` was changed, the new store lacked 41 of 58 proofs, and there was no `fault`.
- **Cause:** A proof's receipt didn't name its store. The first fix added that, and looked for the oldest proof, so the loss of any other
  went unseen until it was pruned.
- **Fix:** Each minute 32 stored proofs are looked for, in turn, and every five one is read back with its pages. If anything is missing, all
  are sent again.
- **Cost:** Those reads. Proofs that have been pruned have no other copy, and are not audited.
- **Test:** `an_archive_store_that_is_changed_or_emptied_gets_every_proof` in `crates/flexgate/tests/upgrade/exchange.rs` for the first fix.
  `whatever_a_store_loses_is_sent_again` in `crates/area/src/runner/tests/proofs/uploader.rs`, which failed before the fix.
