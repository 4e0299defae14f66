# areas-share-state

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** Two areas with one `state` deleted each other's proofs, and one was given the other's setpoints.
- **Cause:** Nothing locked the folder or tied it to an area.
- **Fix:** `state` and `outputs` are locked and marked, for schedulers too. `archive` is marked.
- **Cost:** Two schedulers can no longer share `state` or `outputs`.
- **Test:** `crates/area/src/runner/tests/proofs.rs`, `folders_that_must_differ_are_checked_at_the_start`, and `crates/disk/src/claim.rs`. Neither was seen to fail for this cause, but the tester's script did.
