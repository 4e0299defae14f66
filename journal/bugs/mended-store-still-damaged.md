# mended-store-still-damaged

State: fixed. Rank 1.

- **Found by:** a model tester, on `785edf13`. No release had it.
- **How it showed:** A store lost 25 bundles. A read met one, and the alarm said "mended" while 24 were still missing. When the other store was then replaced, acknowledged cycles were lost.
- **Cause:** Damage that a read found didn't end the audit's rest, and the audit's own find hurried only one step.
- **Fix:** Any replica that mends an object says so in the log. The leader then audits every move without a rest, under an alarm of its own. The log counts the steps that are left, so they outlast a restart or an election.
- **Cost:** One damaged object, or two failed reads of a sound one, costs a reading of every store. A replica that dies between the mending and its entry, usually 10 s at most, starts none.
- **Test:** `damage_that_any_replica_reads_has_the_stores_read_whole_even_across_a_restart` in `crates/simulation/tests/scenarios/horizon.rs`, seen to fail without the fix.
