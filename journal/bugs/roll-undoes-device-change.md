# roll-undoes-device-change

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A load really grew. When the forecast then rolled on, the outputs went back to the old megawatts, and a line from 50%
  to 140%.
- **Cause:** A dropped row kept the old figures unless the new ones had stood for 15 minutes. The search then used only the old figures, and
  labelled the result.
- **Fix:** Each new forecast is compared with the kept ones, device by device, in the rows that both have. A change is real unless its
  columns make up for at least a quarter of it, on a logarithmic scale. While that is unknown, the search prefers outputs that are safe
  under both sets of figures, and a period with no outputs is judged under both.
- **Cost:** A real change that comes with an opposite change of its column is taken for a possible restatement. Its outputs are then judged
  both ways, but may miss the setpoint.
- **Test:** `a_roll_of_the_forecast_undoes_no_real_change` and `a_change_that_may_be_real_gets_outputs_that_are_safe_both_ways` in
  `crates/area/src/runner/tests/judged.rs` failed without the fix.
