# long-feeder-refused

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A feeder of 2,200 buses in a row, with a drop of 2%, was "too near voltage collapse".
- **Cause:** The tube multiplied its running sum by `round_up` at every row, and that factor itself grows with the depth.
- **Fix:** Only a row's own part is multiplied. The sum has no negative term, so its error is at most one unit for each rounding on the path, and `round_up` is over twice that count. A mesh's rows got the same change.
- **Cost:** None.
- **Test:** `a_deep_feeders_rounding_does_not_compound` in `crates/summariser/tests/summaries/feasible.rs`, seen to fail without the fix.
