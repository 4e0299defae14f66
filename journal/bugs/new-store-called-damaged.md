# new-store-called-damaged

State: open. Rank 3.

- **Found by:** a model tester, as a lead. A model developer reproduced it.
- **How it showed:** Filling a new store raises "had lost or damaged N objects" for a day.
- **Cause:** Every object that a store is given counts as damage.
- **Fix:** None yet. The first try didn't count while the other stores' list was without that store. It failed both ways: the alarm stayed in the simulation, and an emptied
  store lost its alarm in three upgrade tests, probably since its name was spelt another way. The second lists a store only once it is filled, and needs every
  listed name to be in use. It passed its own scenario, but was not run on the others or on the upgrade tests, so it was left out.
- **Cost:** None.
- **Test:** `tests/bugs/saved/new-store-called-damaged.py`, an expected failure.
