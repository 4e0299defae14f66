# silent-store-blocks-recent-reads

State: fixed. Rank 2.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** The object store fell silent while sixteen viewers asked for an old schedule. Every replica then refused a read of the latest one.
- **Cause:** A read kept its 8 MiB and its operator's turn while it waited for the store, which may take two minutes.
- **Fix:** A search or look-up that nothing has woken for 0.25 s is parked, and gives up its turn and most of its memory. We first meant to mark the wait for the store itself, but most such reads wait for another read's fetch.
- **Cost:** What a parked read gathers is outside the budget. At most 64 of each kind are parked, and any more that stall keep their turns, as all did before. Turning those away [starved a slow store's searches](slow-store-starves-searches.md).
- **Test:** `tests/bugs/serving/silent-store-blocks-recent-reads.py`, and `reads_that_wait_for_a_silent_store_keep_no_other_out` in `crates/registry`.
