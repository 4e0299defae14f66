# failed-period-overloads-without-alarm

State: fixed. Rank 3.

- **Found by:** a model tester, on the fix of [failed-period-shows-no-shortfall](failed-period-shows-no-shortfall.md). 0.2.0 has it too.
- **How it showed:** A schedule failed for a wrong forecast of period 40, which was then put right. Its first period needed the battery, and had no outputs. The battery idled and the line was at 140%, with no alarm and a good `/health`. The registry did show `failed`.
- **Cause:** A failed schedule is judged by whether its first period could be carried, and not by what runs without outputs.
- **Fix:** The devices' plans are judged whenever a period has no outputs. If they break a limit, a failed period gets the safest outputs, or an alarm if there are none. A period with no schedule gets the alarm.
- **Cost:** A few power flows for each input in such a period. A failed schedule may now have `unscheduled` outputs.
- **Test:** `a_failed_period_gets_outputs_for_as_long_as_it_is_unsafe_without_them` in `crates/area/src/runner/tests/failed.rs`, and `tests/bugs/outputs/failed-period-overloads-without-alarm.py`, which fails on 0.3.0.
