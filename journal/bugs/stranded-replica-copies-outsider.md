# stranded-replica-copies-outsider

State: fixed. Rank 1.

- **Found by:** a model tester, by reading `60f8fee`.
- **How it showed:** It was not run. A replica that could elect no leader would copy the best log of any replica that it had an address for, such as a rehearsal's.
- **Cause:** It probes every address, and took the best of all the answers.
- **Fix:** Only voters' logs count. A better log of the same cluster holds all that can be committed, and no other replica's vote is needed.
- **Cost:** None.
- **Test:** `a_stranded_replica_looks_only_at_the_logs_of_voters` in `crates/registry/src/consensus/reach.rs`, seen to fail without the fix.
