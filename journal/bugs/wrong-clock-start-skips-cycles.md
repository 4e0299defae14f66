# wrong-clock-start-skips-cycles

State: fixed. Rank 1.

- **Found by:** a model tester, under load. `0e0760a` has it too.
- **How it showed:** One replica of three restarted with its clock an hour slow, and a slow link to another. Every gate was stamped an hour ago, and every cycle was skipped at once. With a fast clock and `cycle_s`, no gate closed.
- **Cause:** A replica dropped answers slower than 0.5 s, and until it had heard two others its own clock stood in for the silent one. The scheduler saw two right clocks outvote it, and so took every stamp as true.
- **Fix:** A slow answer bounds the other clock. `Ping` gives the time that a replica stamps with, and the scheduler allows for the earliest and latest of those. Allowing for every outvoted clock would have lifted deadlines for a replica that stamps rightly. It allows for a slow one for a period more, since a gate keeps its stamp when the replica's time is put right. The first fix didn't, so a cut that healed during a solve would have skipped that cycle. A shortened clock counts from the corrected stamp.
- **Cost:** One more field in `Health`. A replica that has heard only one other since it started [can't tell who is right](two-clocks-tie.md), and still dates entries by its own clock.
- **Test:** `a_replica_that_stamps_by_its_wrong_clock_is_allowed_for` and `a_slow_stamp_is_still_corrected_once_its_replica_is_put_right` in `crates/scheduler/src/time.rs`, and `tests/bugs/schedules/wrong-clock-start-skips-cycles.py`.
