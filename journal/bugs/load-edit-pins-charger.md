# load-edit-pins-charger

State: fixed. Rank 3.

- **Found by:** a model tester, on the real programs.
- **How it showed:** A load's `p_mw` rose by 1%, under a forecast that started at the open cycle. An unread charger with a `limit_profile` could never again fall behind its plan, and a feasible day was refused.
- **Cause:** A restated load makes `Recall` forget every column of the dropped rows, so the charger is booked at its worst for the periods that lack them. Since [restated-load-first-meets-old-row](restated-load-first-meets-old-row.md), that can be one period more.
- **Fix:** Only the restated columns are blanked, and time with no outputs is booked if the chargers that have a `limit_profile` have their rows.
- **Cost:** None. A charger is still booked at its worst for those periods if a column of its own is restated.
- **Test:** `a_restated_load_takes_no_row_from_a_charger` in `crates/area/src/runner/tests/remembered.rs`, seen to fail without the fix. `tests/bugs/outputs/load-edit-pins-charger.py` now holds.
