# peak-between-samples-missed

State: open. Rank 2.

- **Found by:** a model developer, reading the code.
- **How it showed:** With no stated error, outputs that follow the voltage were accepted though they took a bus a little past its upper limit inside the band.
- **Cause:** They are judged at nine voltages, and a bus's voltage can peak between two of them.
- **Fix:** None yet. A parabola through each three neighbouring voltages shows where one more power flow is needed.
- **Cost:** None.
- **Test:** `outputs_that_follow_the_voltage_are_judged_where_they_take_a_bus_furthest` in `crates/area/src/station/tests/band.rs`, an expected failure.
