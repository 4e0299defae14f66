# removed-machine-claims-lone-area

State: fixed. Rank 1.

- **Found by:** a model tester, on `b8e59035`.
- **How it showed:** After a pool had shrunk to one machine, one that had been taken out could claim an area on old readings. An old disk also answered 200 while it waited.
- **Cause:** A pool of one ran its areas outside any pool, so the registry still named both machines.
- **Fix:** One machine notes its homes too, and a waiting copy gives no 200.
- **Cost:** The last machine must keep its `pool.toml`.
- **Test:** `tests/bugs/outputs/removed-machine-claims-lone-area.py`.
