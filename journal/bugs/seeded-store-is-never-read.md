# seeded-store-is-never-read

State: fixed. Rank 1.

- **Found by:** a model that tested the fixes of [last copies](../last-copies.md).
- **How it showed:** A new store was copied from the old one by hand, with its markers but not every bundle. No alarm said to keep the old one, and 4 of 15 schedules went with it.
- **Cause:** The last marker alone made a store well, and nothing noticed that the store was new.
- **Fix:** Every store has the names of the last leader's stores, in `whole/listed`. A new leader that lists any other has them all audited at once, with the alarm.
- **Cost:** One whole audit after the upgrade, and one at each change of leader if the configs spell a store differently. A store that is swapped under the same name isn't new, and is left to its markers and the slow audit.
- **Test:** `tests/bugs/saved/seeded-store-is-never-read.py`, which failed without the fix.
