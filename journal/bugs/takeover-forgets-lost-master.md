# takeover-forgets-lost-master

State: open. Rank 1.

- **Found by:** a model tester, on `4b42f009`.
- **How it showed:** The control room was cut off, and the active copy and its gateway stopped. The successor passed a schedule that took 0.259 MWh from a battery with 0.110, with no alarm. So does an area that restarts without its gateway.
- **Cause:** The fix of `gateway-link-loss-unseen` keeps only in memory that a master was ever linked, in `station/state/masters.rs`.
- **Fix:** Not tried. That belongs in the area's journal.
- **Cost:** None yet.
- **Test:** `tests/bugs/gateway/takeover-forgets-lost-master.py`, an expected failure.
