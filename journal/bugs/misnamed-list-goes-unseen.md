# misnamed-list-goes-unseen

State: open. Rank 1.

- **Found by:** a model tester, on `d2a4b9e0`.
- **How it showed:** `Outages.csv` was renamed in beside an empty `outages.csv`. It was neither used nor refused.
- **Cause:** `inbox/src/folder.rs` looks for a like name only while the right one is missing.
- **Fix:** Not tried. Refusing every like name would stop folders that keep an old copy, so only one that arrives later should count.
- **Cost:** None yet.
- **Test:** `tests/bugs/deliveries/misnamed-list-goes-unseen.py`, an expected failure.
