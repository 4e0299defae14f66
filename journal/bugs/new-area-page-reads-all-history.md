# new-area-page-reads-all-history

State: fixed. Rank 3.

- **Found by:** a model tester, on `59979ae`.
- **How it showed:** After a year of history, the console's page for a new area gave 503.
- **Cause:** A list read pages until it had enough records, and so read all of them for an area with few.
- **Fix:** The archive keeps, for each area, up to 16 runs of cycles in which it has versions or results. A list that ends before some number finds its cycle by bisection. See [log version 6](../log-6.md).
- **Cost:** History from before the upgrade counts as one run from cycle 0. A search by schedule ID still reads each cycle's record.
- **Test:** `crates/registry/src/archive/tests.rs` counts the pages read.
