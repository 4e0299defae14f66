# override-misses-absent-copy

State: open. Rank 2.

- **Found by:** a model tester, on the fix of [override-lowers-incarnation](override-lowers-incarnation.md), which left this case.
- **How it showed:** A pool's standby was down while the active copy reached incarnation 4. After a `force-join` that lost those claims, the standby started first, and ran as incarnation 2. It stayed there when the other copy returned, so a control system that follows the highest would ignore its outputs.
- **Cause:** `climb` runs only at a claim, and knows nothing of a copy that is down.
- **Fix:** None was tried. An active copy that meets a record of a higher incarnation should claim again before it overwrites that record.
- **Test:** `tests/bugs/copies/override-misses-absent-copy.py`, an expected failure.
