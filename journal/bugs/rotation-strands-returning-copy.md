# rotation-strands-returning-copy

State: open. Rank 2.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** An area's certificate was rotated while one of its former machines was down. That copy then failed at every start and never left, so `pool drain --empty` didn't end.
- **Cause:** Only the area's own process can leave, which takes a valid key. A pool sends keys only to a machine with no folder for the area.
- **Tried:** None yet.
- **Test:** `tests/bugs/copies/rotation-strands-returning-copy.py`, an expected failure.
