# switching-drops-charging

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** Closing a closed cable to a dead bus dropped its charging, and the exchange missed by 0.16 Mvar.
- **Cause:** Switching closed both ends, which then counted as neither joined nor hanging.
- **Fix:** A line is closed only at its ends that are in service, as when the file is read.
- **Cost:** None.
- **Test:** `closing_a_cable_that_ends_at_a_dead_bus_keeps_its_charging` in `crates/grid/tests/inputs/taps.rs`. Seen to fail without the
  fix.
