# set-feeder-keeps-old-charge

State: fixed. Rank 1.

- **Found by:** a model tester, on the first fixes to the area's outputs. `0e0760a` has it too.
- **How it showed:** After `admin set-feeder` with no time, the new feeder passed for 0.308 MWh of 0.249.
- **Cause:** Such an order didn't move the date that the area went by.
- **Fix:** It goes by the latest date in the tie's history or, if the last switch has none, by when it heard of that.
- **Cost:** As for `switched-battery-keeps-old-charge`.
- **Test:** `an_administrators_order_is_a_switch_too` in `crates/area/src/runner/tests/unknown.rs`, seen to fail with the fix taken out.
