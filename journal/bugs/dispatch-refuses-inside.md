# dispatch-refuses-inside

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** `dispatch` refused 6 of 30 series that met every facet and link.
- **Cause:** One linear program minimised the move plus a price on spent energy, and so moved a series wherever a kVA bought over 10 MWh.
- **Fix:** Two programs: the least move, and then the preferences among series that are as near. The first test drew series from a real set, and passed without the fix, so it was replaced by a set made by hand.
- **Cost:** `dispatch` solves a second program.
- **Test:** `a_series_that_is_inside_is_not_moved_to_spare_the_stores` in `crates/summariser/tests/summaries/feasible.rs`, seen to fail without the fix.
