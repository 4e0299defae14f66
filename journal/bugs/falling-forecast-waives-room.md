# falling-forecast-waives-room

State: fixed. Rank 2.

- **Found by:** a model tester, on the fix of [tiny-revision-waives-room](tiny-revision-waives-room.md). No release has it.
- **How it showed:** A forecast fell from 3 to 2.73 MW. Mended outputs passed, though 3 MW loaded the line to 110%.
- **Cause:** The move was taken off the error's radius, and so off the room on the other side too.
- **Fix:** Outputs are proved for the disc of the old forecast, or else for whichever disc reaches less far. Either covers what both allow.
- **Cost:** Up to two proofs for each try at a mended period.
- **Test:** `tests/bugs/certify/falling-forecast-waives-room.py`, which failed before the fix.
