# reconnection-hides-cut

State: fixed. Rank 3.

- **Found by:** a model, trying a lead that came from reading.
- **How it showed:** A master's connection fell silent, and it connected again 10 s later. The area booked no loss of its master, though stores idle meanwhile. No wrong schedule was shown.
- **Cause:** The dead connection counted as a link until its timer ran out, and by then the new one did.
- **Fix:** Each connection vouches only for the time from its start to its last frame (`attendance.rs`). A break that shows only afterwards is reported for 6 s, so that every area books it.
- **Cost:** A master that acknowledges seldom, and drops its connection with no STOPDT, is booked as lost from its last frame even if it returns at once.
- **Test:** `attendance.rs`, and `tests/bugs/gateway/reconnection-hides-cut.py`, which fails on 0.5.0.
