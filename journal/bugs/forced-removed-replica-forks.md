# forced-removed-replica-forks

State: fixed. Rank 1.

- **Found by:** a model tester, on `60f8fee`.
- **How it showed:** A replica got a `force-join` in vain, and was removed. Later it started beside two lost state folders of five, and they served its old log.
- **Cause:** A ballot of a new era on any one disk counted as a choice to go back, and lifted every doubt.
- **Fix:** That takes a majority of the voters, restored or overridden to the same log. One restored replica may still seed others that have neither log nor landmark, so a log notes that it was restored.
- **Cost:** If a backup is restored on fewer than half, and the others' landmarks are past it, the start takes one `admin force-join`.
- **Test:** `a_vain_override_or_restore_of_one_replica_lifts_no_doubt` in `crates/registry/src/rule/tests.rs`, seen to fail without the fix.
