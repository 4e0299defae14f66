# stopped-chp-gives-reactive-power

State: fixed. Rank 1.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** A stopped CHP plant with `q_plan_mvar = 1.5` was told to give 1.5 Mvar, and the set counted on that.
- **Cause:** Its Q was fixed at its plan for the whole day.
- **Fix:** While it stands still it gives nothing, whatever its plan or its range of Q. See [chp-loses-reactive-power](chp-loses-reactive-power.md).
- **Cost:** None.
- **Test:** `a_chp_plant_that_stands_still_gives_none_of_its_planned_reactive_power` in `crates/grid/tests/inputs/elements.rs`. The script showed the bug before the fix, and held after it. The Rust test failed with the fix taken out.
