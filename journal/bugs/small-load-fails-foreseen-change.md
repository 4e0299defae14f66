# small-load-fails-foreseen-change

State: open. Rank 2.

- **Found by:** a model tester, on the fix of `mended-outputs-lack-room`.
- **How it showed:** A load moved within its error, and another by 0.3 kW beyond its own. The whole cycle failed, where 0.4.0 passes.
- **Cause:** One load beyond its error makes the period need the whole error again, for every load.
- **Fix:** None was tried. Each load should keep the part of its error that it hasn't used.
- **Cost:** None.
- **Test:** `tests/bugs/certify/small-load-fails-foreseen-change.py`, an expected failure.
- **Tried:** [Keeping each bus's unused error](../alternatives/error-left-by-bus.patch) passes the script. It is not applied: no Rust test has run on it, and by reading `Judge::prove` then forgets the solar error that was used.
