# outputs-only-safe-mid-band

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** At the top of the band, outputs gave 1.0603 pu on a summary and 1.0748 on fallback, against 1.06.
- **Cause:** They were made and judged for the middle of the band alone.
- **Fix:** A first period is judged at both ends too. One dispatch for the whole band is preferred. Failing that, `now.csv` and `running.csv` get columns for the ends.
- **Cost:** Two more power flows, and a search where the blend is unsafe at an end. On three strained sample areas that took 7 to 150 ms on a busy machine, and 17 of 54 random setpoints, most of them on the set's edge, needed the columns. Later periods of `devices.csv` are still for the middle.
- **Test:** `a_bus_that_no_one_dispatch_can_hold_gets_outputs_for_each_end` in `crates/area/src/station/tests/margins.rs`, seen to fail with the fix taken out. The tester's script held once it was changed to read the ends' outputs and `unscheduled` ones.
