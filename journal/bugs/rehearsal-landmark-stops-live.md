# rehearsal-landmark-stops-live

State: fixed. Rank 2.

- **Found by:** a model tester, on `64223a7`.
- **How it showed:** A spare from a rehearsed restore stood in with an empty `state`. It never joined, and the next replica to restart waited too.
- **Cause:** The rehearsal's era stayed in `landmark`, and outranked the live log for ever. The fix of removed-replica-forks-grown brought this in.
- **Fix:** Beside a running majority, a landmark of a later era is treated as such a log is: the replica takes the live log, and begins an era after the landmark's.
- **Cost:** One election. Without a running majority, see [stray-landmark-blocks-power-up](stray-landmark-blocks-power-up.md).
- **Test:** `a_rehearsals_landmark_gives_way_to_a_running_majority_and_is_outranked` in `crates/registry/src/rule/tests.rs`.
