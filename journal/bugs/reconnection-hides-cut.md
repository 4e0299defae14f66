# reconnection-hides-cut

State: open. Rank 3.

- **Found by:** a model, trying a lead that came from reading.
- **How it showed:** A master's connection fell silent, and it connected again 10 s later. The area booked no loss of its master, though stores idle meanwhile. No wrong schedule was shown.
- **Cause:** The dead connection counted as a link until its timer ran out, and by then the new one did.
- **Fix:** One is in `journal/alternatives/gateway-fixes.patch`. It was not checked in time.
- **Test:** `tests/bugs/gateway/reconnection-hides-cut.py`, an expected failure.
