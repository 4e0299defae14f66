# phantom-revocation

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A revocation that was overwritten in the log denied an area at one replica, after that replica restarted.
- **Cause:** A start replayed its whole log, committed or not, into a set that only grew.
- **Fix:** What a start or an override reads from a log is only suspected. It keeps replicas apart until this one has caught up, denies no client, and is never sent as a notice. If a suspicion keeps a replica away, it is checked against the others' logs every 5 s, since that replica may be the leader.
- **Cost:** A restarted replica hands out a notice only once it has applied the revocation.
- **Test:** `a_revocation_that_was_overwritten_is_not_revived_by_a_restart` in `crates/simulation/tests/scenarios/revocations.rs`. The Rust test failed with the fix taken out. No test has a replica's certificate as the phantom.
