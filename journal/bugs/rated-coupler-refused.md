# rated-coupler-refused

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A small mesh whose coupler was a sixth loaded got "the central dispatch leaves no room".
- **Cause:** The tracer's centre loaded the coupler so far that the prover found no room, and no other centre was tried. Why the prover needs so much there was not traced.
- **Fix:** A centre that the prover refuses gives way to the even one, or to the plan.
- **Cost:** None.
- **Test:** `a_centre_that_the_prover_refuses_gives_way_to_another` in `crates/summariser/tests/summaries/feasible.rs`, seen to fail without the fix.
