# restored-pair-ignores-landmark

State: fixed. Rank 1.

- **Found by:** a model developer, by reading, and then in the simulation.
- **How it showed:** A cluster of 1, 2 and 3 is backed up, and becomes 2 to 6. Replicas 2 and 3 are restored from that backup, and the removed 1 starts empty. With 4, 5 and 6 out of reach, the three served the old history beside the true one.
- **Cause:** Once most of a log's voters had been restored to it, no doubt was looked for. Their landmarks named the five.
- **Fix:** A restore gives up a landmark only if its silent members are no majority. The other doubts are always looked for.
- **Cost:** A backup from before most of the present replicas joined needs a `force-join` if those are silent.
- **Test:** `two_of_five_that_are_restored_from_before_a_growth_form_no_cluster_of_their_own` in `crates/simulation/tests/scenarios/backups.rs`, seen to fail without the fix.
