# last-tap-refuses-middling-load

State: open. Rank 3.

- **Found by:** a model tester, on 0.4.0.
- **How it showed:** Loads of 5.5 to 6 MW are refused, while smaller and larger ones get sets.
- **Cause:** `last_taps.rs` leaves the solar error out of its room, and counts on all Q.
- **Fix:** None was tried.
- **Cost:** None.
- **Test:** `tests/bugs/certify/last-tap-refuses-middling-load.py`, an expected failure.
