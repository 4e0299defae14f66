# live-wipe-never-recovers

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** After `state` was emptied under a running area, five results of five were `unverifiable`.
- **Cause:** Each summary carried periods whose file had no name any more, and the outputs' folder was made only at a start.
- **Fix:** A proof's pages are checked by name before it is saved, and the day is proved again if one is lost. The folders, the saved inputs and the token are written again. The lock on `state` is gone until the next start.
- **Cost:** As for `damaged-page-reused`.
- **Test:** `crates/area/src/runner/tests/proofs.rs`, `no_summary_rests_on_pages_that_are_lost_or_damaged`, which failed with the fix taken out, and `tests/bugs/inputs/live-wipe-never-recovers.py`. `a_token_that_is_removed_comes_back` was not seen to fail.
