# failed-period-overloads-without-alarm

State: open. Rank 3.

- **Found by:** a model tester, on the fix of [failed-period-shows-no-shortfall](failed-period-shows-no-shortfall.md). 0.2.0 has it too.
- **How it showed:** A schedule failed for a wrong forecast of period 40, which was then put right. Its first period needed the battery, and had no outputs. The battery idled and the line was at 140%, with no alarm and a good `/health`. The registry did show `failed`.
- **Cause:** A failed schedule is judged by whether its first period could be carried, and not by what runs without outputs.
- **Fix:** None was tried. The area could judge the devices' plans, or write `unscheduled` outputs, but either changes what a failed period does, and there was no time to test that.
- **Cost:** None.
- **Test:** `tests/bugs/area/failed-period-overloads-without-alarm.py` is expected to fail.
