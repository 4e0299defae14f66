# wiped-replica-joins-rehearsal

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** An emptied replica, whose config listed two freed machines, served the rehearsal that ran on them.
- **Cause:** Its config was enough, even against its landmark.
- **Fix:** It waits, and says why, if a restored cluster claims it while its landmark is another's that could run elsewhere. `status` hears only its own cluster.
- **Cost:** A trial's landmark can hold up such a start until it is deleted.
- **Test:** `an_empty_replica_joins_no_rehearsal_on_the_machines_that_its_cluster_has_left` in `crates/registry/src/rule/census_tests.rs`. The tester's script failed on `7cef2689`. The Rust test was written with the fix, and was not seen to fail.
