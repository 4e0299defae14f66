# sound-replica-called-rolled-back

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** After a power cut, a sound replica answered "the client has seen later members". The manual said to empty it, which lost four acknowledged versions.
- **Cause:** It judged by what it had applied, and it applies nothing until it has a leader.
- **Fix:** It says that only once it has caught up with a leader, and serves. The manual has `state` moved aside, and not emptied.
- **Cost:** None.
- **Test:** `only_a_replica_that_has_caught_up_is_said_to_be_of_a_former_cluster` in `crates/protocol/src/membership.rs`. The tester's script failed on `7cef2689`. The Rust test was written with the fix, and was not seen to fail.
