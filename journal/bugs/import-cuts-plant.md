# import-cuts-plant

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A plant of 1 MW and -0.25 Mvar on 1.05 MVA was held to 0.8 MW.
- **Cause:** The planned Q was taken off the apparent power in full.
- **Fix:** The device keeps its own `sn_mva` and range of Q. A plan past a limit gets the network reader's warning.
- **Cost:** None.
- **Test:** `an_offered_plant_keeps_its_plan_and_takes_its_reactive_power_out_with_it` in `crates/grid/tests/inputs/elements.rs`. Seen to
  fail without the fix.
