# slow-aim-leaves-other-unguarded

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** On a crowded core, outputs that were 29.5 MW short stood for over 20 s.
- **Cause:** Periods were aimed one after the other, and each one's 3 s began with its turn.
- **Fix:** The guard only judges the outputs that stand. Each search has its own thread, and outputs that have been wrong for 2.25 s are withdrawn.
- **Cost:** A few power flows for each unfinished period at each change of input. The search itself has become slow where nothing can be carried: about 25 s of CPU for the tester's city mesh, in a development build. Until it ends the alarm has no shortfall, and no search for newer input begins.
- **Test:** `a_search_that_is_held_up_delays_no_withdrawal_and_causes_none` in `crates/area/src/runner/tests/live.rs`, seen to fail with the fix taken out. The tester's script holds on a release build, where the outputs stood for 2.4 s, and for 24 s on `0e0760a`. It waits 30 s for a full summary, so it gives no verdict on a development build, or on cores that it shares.
