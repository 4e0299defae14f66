# upgraded-area-fails-own-audit

State: fixed. Rank 2.

- **Found by:** a model tester, on `f5d75711`.
- **How it showed:** `audit --proof` refused a new proof of an area whose newly refused files stay in force.
- **Cause:** It took any proof of an earlier reading for older than its schedule.
- **Fix:** A proof of just the reading that an upgraded area has today passes, with the warning.
- **Cost:** None.
- **Test:** `tests/bugs/networks/upgraded-area-fails-own-audit.py`, which fails on `f5d75711`.
