# misnamed-list-goes-unseen

State: fixed. Rank 1.

- **Found by:** a model tester, on `d2a4b9e0`.
- **How it showed:** `Outages.csv` was renamed in beside an empty `outages.csv`. It was neither used nor refused.
- **Cause:** The inbox looked for a like name only while the right one was missing. A scheduler never used its own rule for `contingency.csv`.
- **Fix:** Areas and schedulers refuse an input if a like-named file came after it, has other bytes, and stays for 2 s (`inbox/src/namesake.rs`). In a folder that was copied whole, it must be dated 10 s later. The next delivery of the right file ends the refusal.
- **Cost:** A draft that is kept in the folder as `outages.txt` stops the area, as it already did where there was no list.
- **Test:** `tests/bugs/deliveries/misnamed-list-goes-unseen.py`, and `crates/inbox/tests/unseen.rs`.
- **Since 0.6.0:** Inputs are [numbered documents](../documents.md), so that fix and its Rust tests are gone. `crates/documents/tests` and `crates/scheduler/tests/process/deliveries.rs` test what replaced them.
