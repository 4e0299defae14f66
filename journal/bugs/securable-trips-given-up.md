# securable-trips-given-up

State: open. Rank 3.

- **Found by:** a model that compared schedules with an integer programme, before 0.6.0.
- **How it showed:** With 7% of spare capacity, seven trips lacked reserve where five had to. Each had its alarm.
- **Cause:** Which trips to give up is a combinatorial choice, and the penalties make it greedily.
- **Tried:** None yet. Of 60 more seeded grids, one showed it, with 12 trips for 11. That is the script's.
- **Test:** `tests/bugs/schedules/securable-trips-given-up.py`, an expected failure.
