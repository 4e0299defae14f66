# failed-sync-counts-as-saved

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A repeated upload was acknowledged on the strength of a record that only the page cache held.
- **Cause:** After a failed sync, Linux keeps the pages, and the next sync succeeds.
- **Fix:** A pack with no index is synced, dropped from the cache, and only then scanned. Carrying on after the failed sync was tried first: further writes made ext4 go read-only. So the replica writes nothing, answers the others for 3 s, and exits.
- **Cost:** A start reads up to 64 MB from the disk, and not from the cache.
- **Test:** `a_record_whose_sync_failed_is_written_again_though_it_can_be_read` in `crates/registry/src/store/tests.rs`, seen to fail without the fix.
