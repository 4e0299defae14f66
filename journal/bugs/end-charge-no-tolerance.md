# end-charge-no-tolerance

State: fixed. Rank 3.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** With `battery_end_charge`, each reading that was 0.001% lower withdrew the summary.
- **Cause:** The baseline ended just on the end charge, with no room for a lower start.
- **Fix:** It aims a little above.
- **Cost:** A little of such a battery's range is not offered.
- **Test:** `an_end_charge_leaves_room_for_a_gauges_noise` in `crates/area/src/runner/tests/readings.rs`, seen to fail with the fix taken out.
