# emptied-store-passes-for-new

State: fixed. Rank 3.

- **Found by:** a model tester. It came with the fix of [new-store-called-damaged](new-store-called-damaged.md).
- **How it showed:** A share that each replica mounts at its own path was emptied, and a new leader filled it with no alarm of damage.
- **Cause:** The share was listed by the last leader's name for it, so it passed for new.
- **Fix:** A store is new only if every listed name is one that this replica uses.
- **Cost:** Where replicas name a store differently, or one is dropped as another is added, a new store's filling still raises the alarm. Nothing tells that from an emptied share.
- **Test:** `tests/bugs/saved/emptied-store-passes-for-new.py`, which fails without the fix.
