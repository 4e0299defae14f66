# ramps-dropped-past-10000-buses

State: open. Rank 2.

- **Found by:** a model tester, on 0.4.0.
- **How it showed:** A unit moved 1,357 MW against a ramp of 400, with no violation listed.
- **Cause:** An oversize schedule withholds all of the grid's outputs, so the next has no origin.
- **Fix:** An attempt to keep the generators' P was built, but its script gave no verdict, so it is not in the product. It is `alternatives/generators-kept.patch`.
- **Cost:** None.
- **Test:** `tests/bugs/schedules/ramps-dropped-past-10000-buses.py`, an expected failure.
