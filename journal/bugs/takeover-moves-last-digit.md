# takeover-moves-last-digit

State: fixed. Rank 3.

- **Found by:** the simulation, in 1 of 2,000 seeds.
- **How it showed:** A takeover changed one output of the running period from −0.548355624 MW to −0.548355625 MW. The simulation demands the same digits.
- **Cause:** Two were found by reading. A plain output could be made again as the mean of two rounded ends. And rows that differed only in their last digit counted as equal, so the record could lack such a change. Which struck that seed is not known, since it no longer failed before the fix.
- **Fix:** The plain output as written stands for that mean, and rows are compared exactly.
- **Cost:** None.
- **Test:** `so_do_those_for_the_ends_of_the_band`, in `crates/area/src/runner/tests/restarts.rs`, now demands the same digits. No test was found that shows the second cause.
