# override-lowers-incarnation

State: open. Rank 2.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** `force-join` lost five handovers of a pool's area, which then ran as incarnation 2 where 6 had been seen. A control system that follows the manual ignores all its outputs, though it is scheduled and passes.
- **Cause:** An incarnation is the registry's last one plus one. The area's own record knows a higher one, but isn't asked. By reading, a pair's or a pool's gateway is misled too.
- **Tried:** None yet.
- **Test:** `tests/bugs/copies/override-lowers-incarnation.py`, an expected failure.
