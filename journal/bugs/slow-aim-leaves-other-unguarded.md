# slow-aim-leaves-other-unguarded

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** On a crowded core, outputs that were 29.5 MW short stood for over 20 s.
- **Cause:** Periods were aimed one after the other, and each one's 3 s began with its turn.
- **Fix:** The guard only judges the outputs that stand. Each search has its own thread, and outputs that have been wrong for 2.25 s are withdrawn.
- **Cost:** A few power flows for each unfinished period at each change of input.
- **Test:** `a_search_that_is_held_up_delays_no_withdrawal_and_causes_none` in `crates/area/src/station/tests/live.rs`, seen to fail with the fix taken out.
