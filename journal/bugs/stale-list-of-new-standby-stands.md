# stale-list-of-new-standby-stands

State: open. Rank 2.

- **Found by:** a model tester, on `d2a4b9e0`.
- **How it showed:** A standby was set up with a month-old `outages.csv`, where the active copy had none. After a takeover that list stood. Under 0.4.0 it gave way.
- **Cause:** Since the fix of `journal-less-standby-gives-way`, a list that only the standby has counts as the only one ever delivered.
- **Fix:** Not tried.
- **Cost:** None yet.
- **Test:** `tests/bugs/deliveries/stale-list-of-new-standby-stands.py`, an expected failure.
