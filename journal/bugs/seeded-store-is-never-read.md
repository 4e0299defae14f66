# seeded-store-is-never-read

State: open. Rank 1.

- **Found by:** a model that tested the fixes of [last copies](../last-copies.md).
- **How it showed:** A new store was copied from the old one by hand, with its markers but not every bundle. No alarm said to keep the old one, and 4 of 15 schedules went with it.
- **Cause:** The last marker alone made a store well, and nothing noticed that the store was new.
- **Fix:** None yet.
- **Test:** `tests/bugs/saved/seeded-store-is-never-read.py`.
