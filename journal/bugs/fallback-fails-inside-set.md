# fallback-fails-inside-set

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** Fallbacks at exchanges inside the certified set failed by 2 to 12 kVA.
- **Cause:** They need reactive power to circulate, so as to raise the losses. A search downhill from the plan doesn't find that.
- **Fix:** Before it gives up, the search makes a summary of that one period and takes its blend, which the same judge must pass. That set is not the saved one, so a point at the very edge of that may still be missed.
- **Cost:** A fallback that truly fails takes one more period of a summary to say so.
- **Test:** `a_fallback_holds_whatever_the_set_holds` in `crates/summariser/tests/summaries/feasible.rs`, seen to fail without the fix.
