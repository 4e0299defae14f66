# outputs-only-safe-mid-band

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** At the top of the band, outputs gave 1.0603 pu on a summary and 1.0748 on fallback, against 1.06.
- **Cause:** They were made and judged for the middle of the band alone.
- **Fix:** A first period is judged at both ends too, and one dispatch for the whole band is preferred. Failing that, `now.csv` and `running.csv` get columns for the ends. The first fix left the middle's outputs in the plain columns, so a plant that read only those still reached 1.0603 pu. They now hold the nearest dispatch that is safe across the band, with a warning if it misses the setpoint. Where the search finds none, they hold the one that breaks a limit least, with an alarm.
- **Cost:** A plant that reads only the plain columns can miss a setpoint on the set's edge. The search is local, so it may raise the alarm where a safe dispatch exists. Two more power flows, and further searches where the blend is unsafe at an end. Later periods of `devices.csv` are still for the middle.
- **Test:** `the_plain_columns_keep_the_limits_across_the_band_if_any_outputs_can` and `a_bus_that_no_one_dispatch_can_hold_gets_outputs_for_each_end_and_an_alarm` in `crates/area/src/runner/tests/band.rs`, seen to fail with the fix taken out. The tester's script holds unchanged, at 1.0593 pu.
