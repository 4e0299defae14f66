# small-load-fails-foreseen-change

State: fixed. Rank 2.

- **Found by:** a model tester, on the fix of `mended-outputs-lack-room`.
- **How it showed:** A load moved within its error, and another by 0.3 kW beyond its own. The whole cycle failed, where 0.4.0 passes.
- **Cause:** One load beyond its error made the period need the whole error again, for every load.
- **Fix:** Each bus keeps the part of its errors that its forecast hasn't used, and a later period's mended outputs are [proved with that](../outputs-proved-afresh.md).
- **Cost:** A proof for each mended period. Loads at one bus are judged together.
- **Test:** `tests/bugs/certify/small-load-fails-foreseen-change.py`, an expected failure until the fix.
