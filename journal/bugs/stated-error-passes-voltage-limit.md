# stated-error-passes-voltage-limit

State: fixed. Rank 1.

- **Found by:** a model developer, by reading what [the room for errors](../room-for-errors.md) left out.
- **How it showed:** An area at the end of a long line was scheduled so that its bus stood at its limit of 0.95 pu. Its stated errors allowed 6 MW and 3 Mvar more, which take the bus under 0.94 pu. No alarm said so. An area's supply range was passed in the same way.
- **Cause:** Only branches kept room for the areas' misses.
- **Fix:** Each schedule's voltages are checked against the misses, and the day is solved again with room if a bus lacks it. Room that isn't kept raises the alarm "lacks room".
- **Cost:** That entry has the figures.
- **Second fix:** That check took a generator to hold its bus even at a limit of Q, gave no room for a tolerance with no stated error, and let the effects within each of 32 groups of buses cancel. [The audit](../audit-of-room.md) replaces it. It has each bus's own shares, counts tolerances, and runs AC power flows with limits on Q.
- **Test:** `crates/optimiser/tests/day/voltages.rs`, against a power flow of its own. Its solve in haste gives the schedule of before, and shows the voltage past its limit.
  `a_generator_at_its_limit_of_q_holds_no_voltage` and `a_tolerance_alone_gets_room` there show the second fix. So does `tests/bugs/schedules/stated-error-passes-voltage-limit.py`, with and without `--tolerance`, whose bus fell to 0.9155 pu before, with no alarm.
