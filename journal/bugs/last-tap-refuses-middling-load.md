# last-tap-refuses-middling-load

State: fixed. Rank 3.

- **Found by:** a model tester, on 0.4.0.
- **How it showed:** Loads of 5.5 to 6 MW are refused, while smaller and larger ones get sets.
- **Cause:** `last_taps.rs` left the solar error out of its room, and counted on all Q.
- **Fix:** Its flows now have both errors, and only the Q that the exchange may carry. A proof of 0.4.0 is still judged with its own band.
- **Cost:** The band widens at a lighter load, and the tolerance with it.
- **Test:** `tests/bugs/certify/last-tap-refuses-middling-load.py`.
