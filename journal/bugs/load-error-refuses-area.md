# load-error-refuses-area

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** With a load error of 0.2, a feeder that the worst error takes to 97% of its rating got "no dispatch keeps".
- **Cause:** The estimate of the room for error is generous, and a day was refused on it alone.
- **Fix:** A centre that seems to have no room is put to the prover. If that finds some, the period leaves less. A day that needs less room than the proof takes is still refused.
- **Cost:** None.
- **Test:** `a_generous_reserve_refuses_no_day_that_the_prover_accepts` in `crates/summariser/tests/summaries/feasible.rs`, seen to fail without the fix.
