# room-is-loose

State: fixed. Rank 2.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** With room for errors, a generated day of 380 areas cost 16.67 million, where 0.5.0's cost 15.00. By the tester's sums, an importing line keeps about 1.5 times the room that the weather needs, and an exporting one far more.
- **Cause:** The scheduler put one disc round the misses of P and Q, so that Q took room from P. An area's `miss` was up to 1.5 times the true one in P, and twice in Q.
- **Fix:** A margin is a box and a disc, and `miss` has a sharper bound. [That wins only 0.6% of the tester's day](../tighter-room.md), since nearly all of its room is needed.
- **Left:** [`miss` in Q](miss-overstates-q.md).
- **Test:** `tests/bugs/schedules/room-is-loose.py`, which failed before. Also `a_miss_of_q_takes_little_room_from_p`, and `an_ordinary_areas_miss_of_p_is_near_the_worst_that_a_power_flow_shows`, whose rings gave 1.31 before.
