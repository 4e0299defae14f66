# lost-payload-and-dead-replica

State: fixed. Rank 2.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** With one payload lost on every replica, and then one machine dead, `remove-replica` was refused and a restarted replica never joined. Nor did a majority that was restored from a backup which lacked a payload.
- **Cause:** Each sweep judged a loss anew, and that takes every replica's word once the copies are damaged.
- **Fix:** A known loss stays one until the payload turns up, and `restore` records what the backup lacks. My first try still failed after a restart, because damage to a pack also voided the list of losses. A payload whose damage is first read after a replica has died still waits for that replica, which may have it, or for `force-join`.
- **Cost:** None.
- **Test:** `a_payload_stays_lost_while_a_replica_is_dead` and `a_restored_majority_does_not_wait_for_what_the_backup_has_lost` in `crates/simulation/tests/scenarios`, both seen to fail without the fix. The second has since gained a `force-join`, which such a restore now needs.
