# archive-in-state-is-pruned

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** With `archive` the same folder as `state`, archived proofs lost their pages.
- **Cause:** Both keep evidence in `pages`, and everything else there was removed.
- **Fix:** That config is refused, through links too, and so is another area's archive. An area removes only files with names that it gives, so `archive = "proofs"` is safe.
- **Cost:** Such a config must be changed.
- **Test:** `crates/area/src/runner/tests/proofs.rs`, `folders_that_must_differ_are_checked_at_the_start`. It failed with the check of `outputs` taken out, which it tries first.
