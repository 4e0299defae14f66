# handover-fails-after-move

State: fixed. Rank 3.

- **Found by:** a model tester, once, just after a gate.
- **How it showed:** After a complete move, `handover` failed with "the other copy is active, but has no summary". The area could make none before it either.
- **Cause:** A copy that had yet to report trouble was taken to have a summary, and so was one whose summary was for the cycle before.
- **Fix:** The command waits until the copy has a summary for the open cycle, or says why not.
- **Cost:** A move waits for that summary.
- **Test:** `a_handover_asks_no_summary_of_an_area_that_could_make_none` in `crates/simulation/src/plant/pair.rs`, which gives that message without the fix.
