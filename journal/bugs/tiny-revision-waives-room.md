# tiny-revision-waives-room

State: fixed. Rank 2.

- **Found by:** a model tester, on the fix of `mended-outputs-lack-room`.
- **How it showed:** A later period's forecast fell by 1 kW while a store was read nearly empty. Its mended outputs passed with no room for error, and could load a line to 109% within it.
- **Cause:** `Afresh::day_for` took any change within the stated error to have used all of it.
- **Fix:** Each bus keeps the part of its errors that its forecast hasn't used, and a later period's mended outputs are [proved with that](../outputs-proved-afresh.md).
- **Cost:** A proof for each mended period. Loads at one bus are judged together.
- **Test:** `tests/bugs/certify/tiny-revision-waives-room.py`, an expected failure until the fix.
