# retired-proof-misses-store

State: fixed. Rank 2.

- **Found by:** a model tester, once, and then shown on a build of 0.7.0.
- **How it showed:** `pool retire` ran just after an area's last cycle, and its `archive_store` never got that proof. It was only in `.retired`.
- **Cause:** The store is looked at once a minute, by the area's own process, which a retirement ends.
- **Fix:** Each machine sends the store what it lacks before it moves the folder. It prunes nothing then.
- **Cost:** While the store is down, `pool retire` waits and says so. The area is stopped all the same. An area outside a pool still needs its minute before `admin retire`, and otherwise has that proof only in its `archive`.
- **Test:** `tests/bugs/copies/retired-proof-misses-store.py`.
