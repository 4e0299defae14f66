# two-rehearsal-disks-oust-live

State: fixed. Rank 1.

- **Found by:** a model tester, on `60f8fee`.
- **How it showed:** A restore was rehearsed with the replicas 1 to 3, and the cluster grew to five. Two stood in on the rehearsal's disks, and a live one gave up its log for theirs. With a rehearsal of two replicas, one disk did it.
- **Cause:** The round ended once the stray log's own voters had answered. Live voters that were not heard counted as having seen its era.
- **Fix:** If a log that would be replaced never saw the later era, its silent voters count as never having seen it either. So they are heard first. Only a running majority of the later era lifts that doubt, where one running replica did.
- **Cost:** A replica that missed both an override and the removal of most of its fellows holds up a start of all, until it is emptied or overridden.
- **Test:** `a_later_era_waits_for_the_voters_of_the_log_that_it_would_replace` in `crates/registry/src/rule/tests.rs`, seen to fail without the fix.
