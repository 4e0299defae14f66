# load-edit-pins-charger

State: open. Rank 3.

- **Found by:** a model tester, on the real programs.
- **How it showed:** A load's `p_mw` rose by 1%, under a forecast that started at the open cycle. An unread charger with a `limit_profile` could never again fall behind its plan, and a feasible day was refused.
- **Cause:** A restated load makes `Recall` forget every column of the dropped rows, so the charger is booked at its worst for the periods that lack them. Since [restated-load-first-meets-old-row](restated-load-first-meets-old-row.md), that can be one period more.
- **Fix:** None tried yet. Forget only the loads' columns, and have `unordered` check only the chargers'.
- **Cost:** None.
- **Test:** `tests/bugs/area/load-edit-pins-charger.py`, an expected failure.
