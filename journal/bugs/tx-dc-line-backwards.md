# tx-dc-line-backwards

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A DC line that ran backwards passed its limit, or made power.
- **Cause:** Its losses and limit were linear in the power at its from end, whatever the sign.
- **Fix:** It has a transfer each way. A solve that uses both at once is done again with each line held to one. Negative losses are refused.
- **Cost:** One more solve, on a day when wasting power pays.
- **Test:** `crates/optimiser/tests/day/equipment.rs`, `a_dc_line_that_runs_backwards_keeps_its_limit_and_its_losses`. Seen to fail without the fix. `a_dc_line_wastes_no_power_by_running_both_ways` guards the new model.
