# two-stale-copies-forget

State: fixed. Rank 1.

- **Found by:** a model tester who didn't write the code, in three cases of three.
- **How it showed:** Both copies of an area had missed an input, and knew it. Once they met, one dispatched a battery that was out, or loaded a line to 117%, with no alarm.
- **Cause:** A copy ships a file that it knows to be old with no date. The other took that file's arrival for a new delivery.
- **Fix:** A file that is shipped with no date gets none.
- **Cost:** None.
- **Test:** `two_copies_that_both_lack_a_noted_list_go_on_knowing_it`, in `crates/area/src/runner/tests/pair/numbered.rs`. [Numbered documents](../pair-documents.md) have since replaced that fix.
