# stuck-keys-block-empty-replica

State: fixed. Rank 3.

- **Found by:** a developer (a model), by reading.
- **How it showed:** While the disk of one replica's `identity` folder hung, a wiped replica of three couldn't join.
- **Cause:** An empty replica waits until the others have saved word of its start. Each also wrote `own-boots` again then, with the same bytes, and waited for that.
- **Fix:** That file is written only when it changes.
- **Test:** `a_stuck_identity_folder_keeps_no_empty_replica_out` in `crates/simulation/tests/scenarios/members.rs`, seen to fail without the fix.
