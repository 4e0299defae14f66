# room-counts-on-tripped-plant

State: fixed. Rank 1.

- **Found by:** a model tester, with a script on the released program.
- **How it showed:** After a listed plant tripped, the stated miss took a line to 106.1%, with no alarm.
- **Cause:** A guard's margin counted only the branches in its sum, so the lost plant still took its share of the miss.
- **Fix:** A guard, and the check that decides on it, count the lost plant's share too. In [the audit](../audit-of-room.md) only the plants that are left respond, and the solve is given whatever more it finds. The line reaches 98.7%.
- **Cost:** That of [the audit](../audit-of-room.md).
- **Test:** `tests/bugs/schedules/room-counts-on-tripped-plant.py`. `crates/optimiser/tests/day/extremes.rs` covers the kind, and failed before the fix.
