# export-limit-empties-set

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** Two solar parks with no reactive control and no right to export got "its set is empty".
- **Cause:** A thin set's size was chosen before the checker cut it at the limits on the exchange.
- **Fix:** Each attempt is cut first, and judged by what is left.
- **Cost:** None.
- **Test:** `a_thin_set_is_sought_within_the_limits_on_the_exchange` in `crates/summariser/tests/summaries/feasible.rs`, seen to fail without the fix.
