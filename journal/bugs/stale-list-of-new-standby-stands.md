# stale-list-of-new-standby-stands

State: fixed. Rank 2.

- **Found by:** a model tester, on `d2a4b9e0`.
- **How it showed:** A standby was set up with a month-old `outages.csv`, where the active copy had none. After a takeover that list stood. Under 0.4.0 it gave way.
- **Cause:** Since the fix of `journal-less-standby-gives-way`, a list that only the standby has counted as the only one ever delivered. The lack of a list had no date.
- **Fix:** The registry witnesses when the pair first ran. A list that a new standby finds gives way if it had come by then, or is part of a copied folder and dated before then. It is kept in `state/replaced`.
- **Cost:** A date in the witness and in each shipment. An old list that is put in by itself later is the same as a prepared one that reached only the standby. So it stays, and the active copy's alarm says to deliver it to both.
- **Test:** `tests/bugs/deliveries/stale-list-of-new-standby-stands.py`, and `crates/area/src/runner/tests/pair/first_files.rs`. [Numbered documents](../pair-documents.md) have since replaced that fix.
