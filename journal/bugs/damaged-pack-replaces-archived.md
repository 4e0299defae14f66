# damaged-pack-replaces-archived

State: fixed. Rank 1.

- **Found by:** a model tester, as a lead from reading `0e0760a`.
- **How it showed:** Damage to a file of pages in `state` was copied over the archive's good copy, and an earlier cycle's proof was lost.
- **Cause:** A file that had grown, or whose copy was damaged, was copied whole. Only the newest proof's pages in it were checked.
- **Fix:** A copy is never replaced. It gains what the original has grown by, and single pages that have been checked.
- **Cost:** A sync of each such file for each archived proof.
- **Test:** `damage_in_the_state_never_replaces_an_archived_page` in `crates/area/src/runner/tests/proofs.rs`, seen to fail with the fix taken out.
