# damaged-page-reused

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** One flipped bit made five results of five `unverifiable`.
- **Cause:** Periods were carried to the next summary with their pages unread.
- **Fix:** Every page is checked before a proof is saved. If one is lost or damaged, the day is proved from nothing.
- **Cost:** Reading and hashing a day's pages for each summary.
- **Test:** `crates/area/src/runner/tests/proofs.rs`, `no_summary_rests_on_pages_that_are_lost_or_damaged`. It failed with the fix taken out.
