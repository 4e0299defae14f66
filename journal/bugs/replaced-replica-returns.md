# replaced-replica-returns

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A replaced machine came back, two processes counted as one replica, and one cycle got two schedules.
- **Cause:** Boots had no owner, so a later start didn't fence an earlier process.
- **Fix:** A boot carries its number and a generation, and a set of boots has one latest for each number. A recovering process draws again above any rival. One that has asked around exits on hearing of any start of its number that it didn't know. Exiting only for a higher generation was rejected: once the others have all restarted, the later process can have the lower one. The file `boots` keeps a late word of an earlier life from stopping a replica. Model-checked with a twin.
- **Cost:** Twins that are both restarted stop each other in turn, so the manual says to revoke the old certificate. A start has two more small syncs. A replica that has lost its disk can exit once needlessly.
- **Test:** `a_machine_that_was_replaced_while_it_was_cut_off_stops_when_it_returns` in `crates/simulation/tests/scenarios/members.rs`, seen to fail without the fix; `a_twin_never_counts_beside_the_process_that_it_replaces` in `crates/registry/src/rule/model.rs`, which checks that the model fails without the rule.
