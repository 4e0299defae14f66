# hung-state-stops-results

State: fixed. Rank 2.

- **Found by:** a model developer, on a build of 0.7.0, by [hanging each disk in turn](../hung-disks.md).
- **How it showed:** While writes to an area's `state` hung, it reported no result for any schedule.
- **Cause:** Each result was first written to its file, and the report waited for that, though it goes on if the write fails. So did the removal of old results.
- **Fix:** A result's file gets 2 s for each read, write or removal. A proof that can't be read within 30 s makes the result `unverifiable`.
- **Cost:** If the disk takes over 2 s and the area then dies before its report, the next start verifies again.
- **Test:** `tests/bugs/outputs/hung-disk.py area-state`.
