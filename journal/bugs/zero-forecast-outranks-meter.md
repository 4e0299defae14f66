# zero-forecast-outranks-meter

State: fixed. Rank 1.

- **Found by:** a model tester, on `28777fa1`.
- **How it showed:** A forecaster sent a day of zeros while the meter read 3 MW. The area passed its schedule with a line at 150%, and gave no sign.
- **Cause:** Nothing compared the two. The registry's alarm needs three missed periods.
- **Fix:** `crates/station/src/state/contradiction.rs` holds the newest reading against a power flow of the newest forecast, with the switching and the outputs that stood within 45 s of the reading. Far beyond the stated errors, it raises the alarm `meter`, with both figures. The present outputs would not do: they make the setpoint by any forecast, and so agree with an old reading.
- **Cost:** A few power flows for each period and forecast. The outputs stay as they are, so the line is overloaded until someone acts. An area that states no error gets no alarm.
- **Test:** `crates/area/src/runner/tests/contradictions.rs`.
- **Reopened:** The area still reported `passed`, the alarm ended at a restart, and an area that states no error had none. The alarm is now in the station's journal, and only a reading that can be judged ends it. While the meter shows power that the forecast lacks, each schedule is `unverifiable`. With no stated error, a reading must be off by twice the forecast's gross power.
- **Tried:** Any contradiction voided the result at first. Several scripts whose meters read next to nothing then lost their results, as an area with a dead meter would. So a reading between the forecast's exchange and none only raises the alarm.
- **What is left:** Outputs that already stand stay.
- **Test:** `no_result_is_known_while_it_stands_and_a_restart_does_not_end_it`, in the same file.
- **After a leap:** The saved alarm at first outlasted clocks that were put back, so that results stayed `unverifiable`. It now ends once its reading is in the future. `tests/bugs/cluster/long-leap-skips-a-day.py --all` failed without that.
- **Reopened again:** That exception let a forecast that is far too high pass, though its outputs may export more than a line carries. It is gone, and the scripts' meters read what their plants draw. A meter that is dead, or has the wrong sign, costs an area its passes and its pay.
- **Test:** `no_result_is_known_whichever_way_the_meter_errs`. It replaces the test that asked for the exception.
