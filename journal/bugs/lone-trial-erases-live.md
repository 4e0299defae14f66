# lone-trial-erases-live

State: fixed. Rank 1.

- **Found by:** a model tester, on `64223a7`.
- **How it showed:** A spare had been tried out as a cluster of one, numbered 3. It stood in for live replica 3, and replicas 1 and 2 replaced their logs with its log.
- **Cause:** The doubt about a later era was asked only of the chosen log's own voters, and a log that shared one number was not taken for another cluster's.
- **Fix:** A log of a later era that doesn't name the asker counts as silent. The doubt is also asked of the voters of each log that names the asker.
- **Cost:** A replica that was removed, or left out by a restore, waits until it is added if an era has begun since. A spare that keeps its trial's config still serves the trial.
- **Test:** `a_test_cluster_of_one_under_a_live_number_is_followed_by_none` in `crates/registry/src/rule/tests.rs`.
