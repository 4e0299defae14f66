# override-then-rollback-waits

State: fixed. Rank 3.

- **Found by:** a model tester, on `64223a7`.
- **How it showed:** Two replicas went on by an override. After a power cut, one's `state` was rolled back to before that, and all three waited.
- **Cause:** A replica counted as never having seen an era although its landmark was of that era.
- **Fix:** Such a replica no longer counts.
- **Cost:** None.
- **Test:** `a_landmark_shows_that_a_rolled_back_replica_saw_an_override` in `crates/registry/src/rule/tests.rs`.
