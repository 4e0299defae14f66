# tiny-revision-waives-room

State: open. Rank 2.

- **Found by:** a model tester, on the fix of `mended-outputs-lack-room`.
- **How it showed:** A later period's forecast fell by 1 kW while a store was read nearly empty. Its mended outputs passed with no room for error, and could load a line to 109% within it.
- **Cause:** `Afresh::day_for` takes any change within the stated error to have used all of it.
- **Fix:** None was tried. Each load should keep the part of its error that it hasn't used.
- **Cost:** None.
- **Test:** `tests/bugs/certify/tiny-revision-waives-room.py`, an expected failure.
- **Tried:** [Keeping each bus's unused error](../alternatives/error-left-by-bus.patch) passes the script. It is not applied: no Rust test has run on it, and by reading `Judge::prove` then forgets the solar error that was used.
