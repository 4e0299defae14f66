# idle-battery-loses-its-curve

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A battery on Q(U) had no reading. A schedule passed with the line at 102%.
- **Cause:** A battery of unknown charge was made an outage, which took its reactive power out of the day.
- **Fix:** One that has a rule, a curve or a range of Q without 0 stays in the day, with its P pinned to 0. Its state is
  `Conditions::UNKNOWN`, so an archived proof rebuilds the same day.
- **Cost:** 0.4.0 can't recheck such a proof.
- **Test:** `an_idle_battery_keeps_its_reactive_power` in `crates/area/src/runner/tests/judged.rs` failed without the fix. It has a fixed
  Q, and the script has the curve.
