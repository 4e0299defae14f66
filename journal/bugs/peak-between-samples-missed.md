# peak-between-samples-missed

State: fixed. Rank 2.

- **Found by:** a model developer, reading the code.
- **How it showed:** With no stated error, outputs that follow the voltage were accepted though they took a bus past its upper limit inside the band, by a little.
- **Cause:** They were judged at nine voltages, and a bus's voltage can peak between two of them.
- **Fix:** Each limit's figures at three neighbouring voltages give a parabola, and one more power flow is run where the highest of those peaks. The limits on the exchange are treated alike. This is a search, not a proof. The prover was not used, since it needs room at each limit and so could refuse safe outputs.
- **Cost:** Three more power flows for such outputs, and one for each limit on the exchange that has a peak.
- **Test:** `outputs_that_follow_the_voltage_are_judged_where_they_take_a_bus_furthest` in `crates/area/src/runner/tests/band.rs`, seen to fail without the fix. It finds the peak to within 3e-7 pu.
