# stated-error-voltage-collapse

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** An area with no plant and a solar error of 0.9 was "too near voltage collapse".
- **Cause:** The tube's first guess went by the stated shares, whatever they were shares of, and widths only grow.
- **Fix:** The guess leaves out a shortfall of nothing. If it has no gains, the widths grow from far less. The widths are checked as before, so no bound changed.
- **Cost:** None.
- **Test:** `a_large_stated_share_of_little_costs_nothing` in `crates/summariser/tests/summaries/feasible.rs`, seen to fail without the fix.
