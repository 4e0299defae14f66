# late-amendment-drops-ramps

State: fixed. Rank 1.

- **Found by:** a model tester, on the first fix of [trickle-of-inputs-skips-cycle](trickle-of-inputs-skips-cycle.md).
- **How it showed:** After a schedule that came in the last sixth of its time, the next one broke a ramp.
- **Cause:** To be small, it was offered without the generators' outputs, from which ramps start.
- **Fix:** It is always offered whole.
- **Cost:** Each late try takes the whole upload.
- **Test:** `tests/bugs/cluster/late-amendment-drops-ramps.py`, which fails on that first fix.
