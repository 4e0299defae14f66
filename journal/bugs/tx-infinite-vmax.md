# tx-infinite-vmax

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** `Vmax = Inf` was accepted, and no schedule followed.
- **Cause:** The limit had an infinite slack.
- **Fix:** It counts as 1,000 pu.
- **Cost:** None.
- **Test:** `crates/optimiser/tests/day/equipment.rs`, `a_voltage_may_have_no_upper_limit`. Seen to fail without the fix.
