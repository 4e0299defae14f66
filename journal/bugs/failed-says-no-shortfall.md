# failed-says-no-shortfall

State: fixed. Rank 3.

- **Found by:** a model tester, after the first list of bugs was made.
- **How it showed:** A fallback that no dispatch could carry failed as "0.000 MW short".
- **Cause:** With no safe exchange there was nothing to measure from.
- **Fix:** It gives about the least overload of a branch. Where there is none to give, it names no figure.
- **Cost:** One more search after such a failure.
- **Test:** `a_fallback_that_no_dispatch_can_carry_says_how_far_short_it_is` in `crates/area/src/runner/tests/margins.rs`, seen to fail with the fix taken out.
