# room-is-loose

State: open. Rank 2.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** With room for errors, a generated day of 380 areas cost 16.67 million, where 0.5.0's cost 15.00. By the tester's sums, an importing line keeps about 1.5 times the room that the weather needs, and an exporting one far more.
- **Cause:** An area's `miss` in Q is about twice the true one, mostly through its transformer's losses. The scheduler puts one disc round P and Q, so that Q takes room from P.
- **Tried:** None yet.
- **Test:** `tests/bugs/schedules/room-is-loose.py`, an expected failure.
