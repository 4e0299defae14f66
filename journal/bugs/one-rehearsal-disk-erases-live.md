# one-rehearsal-disk-erases-live

State: fixed. Rank 1.

- **Found by:** a model tester, on `60f8fee`.
- **How it showed:** A restore was rehearsed while the cluster was 1 and 2, and 4 was added. Replica 2 later started on the rehearsal's disk, and 1 gave up its log for that one. Both served version 1, where 20 was acknowledged.
- **Cause:** The round ended once the stray log's own voters had answered.
- **Fix:** That of [two-rehearsal-disks-oust-live](two-rehearsal-disks-oust-live.md), which has the detail.
- **Cost:** As there.
- **Test:** `a_later_era_waits_for_the_voters_of_the_log_that_it_would_replace` in `crates/registry/src/rule/tests.rs`.
