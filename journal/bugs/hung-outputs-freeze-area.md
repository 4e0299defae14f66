# hung-outputs-freeze-area

State: fixed. Rank 1.

- **Found by:** a model tester, on a build of 0.7.0. 0.6.0 has it too.
- **How it showed:** With the same share hung, each reader of a pool's `GET /events` cost the area a thread every 3 s. At 512 it took no more input, and its stale summary was scheduled.
- **Cause:** That of [hung-outputs-hide-trip](hung-outputs-hide-trip.md). Each request parked a thread on that lock.
- **Fix:** No thread waits for a writing, and the readers take turns at the disk.
- **Test:** `tests/bugs/copies/hung-outputs-freeze-area.py`.
