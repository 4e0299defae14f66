# removed-replica-shown-following

State: fixed. Rank 3.

- **Found by:** a model tester, while the bugs of `0e0760a` were being fixed.
- **How it showed:** `status` said that a removed replica that still ran was following, or waiting for `admin add-replica`.
- **Cause:** It took each replica's word for itself, and a removed one may never hear of its removal.
- **Fix:** `status` and the console say that it is not a member, by the leader's list.
- **Cost:** None.
- **Test:** `a_removed_replica_that_still_runs_is_not_said_to_follow` in `crates/flexgate/src/commands/status.rs`, seen to fail without the fix.
