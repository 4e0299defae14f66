# restart-brings-back-old-row

State: fixed. Rank 1.

- **Found by:** the station's seeded runs, once, on a machine under a load of 130.
- **How it showed:** At minute 80 of seed 8, a period's outputs loaded the line to 141%. The same binary passed alone. With 200 ms added to each sync of that seed's saved inputs it failed at the same minute, by withdrawing right outputs.
- **Cause:** Two threads save the inputs in force and the journal, in no order. One forecast changed a row, the next dropped it, and the area was killed with both in the journal and neither among the saved inputs. The start took the older saved forecast for the newest, and its row replaced the recorded one. A standby that took over having missed a forecast kept its older rows in the same way.
- **First fix:** The journal saves rows only after the inputs that they came from. An active copy that has missed a forecast forgets its rows.
- **Its cost:** That save waits for the inputs' sync, which no withdrawal does. After a missed forecast, a period that the next one lacks has no outputs. A forecast that comes and is replaced before either save is still lost to a kill, as one is that comes and goes while the area is down.
- **Test:** `a_kill_before_the_inputs_are_saved_brings_back_no_older_row` in `crates/area/src/runner/tests/remembered.rs`, and `a_copy_that_has_missed_a_forecast_keeps_no_row_of_its_older_one` in `pair.rs` beside it.
- **Shown again** by a model tester, on `7cef2689`: Two forecasts came while the area was down, or its syncs stalled. It went back to the row from before both, at 147%. A start kept its rows though the forecast had changed.
- **Fix:** Rows are forgotten when a forecast comes into force that came while the area was down, or paused for 10 s.
- **Cost:** If that forecast lacks the running period, the period has no outputs, unless [it is known to be the only one](restart-over-roll-holds.md).
- **Test:** `tests/bugs/deliveries/restart-brings-back-old-row.py`.
