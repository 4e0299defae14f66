# zero-forecast-outranks-meter

State: fixed. Rank 1.

- **Found by:** a model tester, on `28777fa1`.
- **How it showed:** A forecaster sent a day of zeros while the meter read 3 MW. The area passed its schedule with a line at 150%, and gave no sign.
- **Cause:** Nothing compared the two. The registry's alarm needs three missed periods.
- **Fix:** `crates/station/src/state/contradiction.rs` holds the newest reading against a power flow of the newest forecast, with the switching and the outputs that stood within 45 s of the reading. Far beyond the stated errors, it raises the alarm `meter`, with both figures. The present outputs would not do: they make the setpoint by any forecast, and so agree with an old reading.
- **Cost:** A few power flows for each period and forecast. The outputs stay as they are, so the line is overloaded until someone acts. An area that states no error gets no alarm.
- **Test:** `crates/area/src/runner/tests/contradictions.rs`.
