# slow-store-starves-searches

State: fixed. Rank 2.

- **Found by:** a model tester, on the fix of [silent-store-blocks-recent-reads](silent-store-blocks-recent-reads.md). No release has it.
- **How it showed:** With a store that took 0.3 s a call, almost none of one operator's twelve searches ended.
- **Cause:** A read that stalled and found no place to park was turned away midway, and its repeat began again.
- **Fix:** Such a read keeps its turn, and a parked one runs to its end without one. Having it wait for a turn again deadlocked, since those that held the turns waited for its fetch.
- **Cost:** More than 64 reads that wait for a silent store, or twice an operator's share, keep others out again.
- **Test:** `tests/bugs/serving/slow-store-starves-searches.py`, and `reads_that_wait_for_a_silent_store_keep_no_other_out` in `crates/registry`.
