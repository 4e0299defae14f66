# new-store-called-damaged

State: fixed. Rank 3.

- **Found by:** a model tester, as a lead. A model developer reproduced it.
- **How it showed:** Filling a new store raised "had lost or damaged N objects" for a day.
- **Cause:** Every object that a store was given counted as damage.
- **Fix:** It doesn't count while the store is on no other store's list, and a leader lists a store only once it is filled. Names are compared with `..` resolved.
  A first try had neither of the last two, and failed both ways: the alarm stayed in the simulation, and an emptied store lost its alarm in three upgrade tests.
- **Cost:** A few small reads for each mended object. Stores of 0.4.0 have no list, so one that is added in the upgrade itself still has the alarm.
- **Test:** `tests/bugs/saved/new-store-called-damaged.py`, which failed without the fix.
