# no-holes-end-pruning

State: fixed. Rank 3.

- **Found by:** a model tester, as a lead. A model developer reproduced it.
- **How it showed:** On a disk that can't punch holes, clearing failed before it deleted any pack, so a backup there only grew. It was shown on a simulated disk.
- **Cause:** Each removal needed a hole.
- **Fix:** A record is still marked as removed, and its pack goes once all of it is.
- **Cost:** There, space comes back a pack at a time.
- **Test:** `spent_packs_are_deleted_on_a_file_system_with_no_holes`, which failed without the fix.
