# new-archive-store-lacks-proofs

State: open. Rank 2.

- **Found by:** a model tester, on `785edf13`. No release had it.
- **How it showed:** After `archive_store` was changed, the new store lacked 41 of 58 proofs, and there was no `fault`.
- **Cause:** A proof's receipt didn't name its store.
- **Fix:** It does. And if the store lacks the oldest proof with a receipt, as a new one of the same name does, all are sent again.
- **Cost:** A read of one byte each minute. The loss of only some proofs still goes unseen until they are pruned.
- **Test:** `an_archive_store_that_is_changed_or_emptied_gets_every_proof` in `crates/flexgate/tests/upgrade/exchange.rs`, seen to fail without the fix.
- **Reopened:** The fix left the case that this account admits. No test shows it yet.
