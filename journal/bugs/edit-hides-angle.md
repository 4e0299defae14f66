# edit-hides-angle

State: fixed. Rank 2.

- **Found by:** a model tester, with a script. No release has it.
- **How it showed:** An edited schedule had 12.1° across a line whose limit is 10°, with no violation or alarm.
- **Cause:** An edit found only overloads and buses' voltages afresh, and kept the solve's other findings.
- **Fix:** It finds angles afresh too, and the areas' supplies, and the limits that no solve keeps.
- **Test:** `tests/bugs/schedules/edit-hides-angle.py`, which failed before.
