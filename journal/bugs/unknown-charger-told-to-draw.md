# unknown-charger-told-to-draw

State: fixed. Rank 1.

- **Found by:** a model tester, on the first fixes to the area's outputs. The fix of `wiped-state-forgets-charge` brought it in.
- **How it showed:** After `state` was lost, a charger that may be 0.25 MWh ahead was left 0.378 ahead.
- **Cause:** An unknown charger counted as fully behind, which is cautious only one way.
- **Fix:** It keeps to its plan, with a warning, until it is read.
- **Cost:** A charger that is never read offers nothing once its tie has switched or the record is lost.
- **Test:** `a_charger_whose_state_is_unknown_keeps_to_its_plan` in `crates/area/src/runner/tests/unknown.rs`, seen to fail with the fix taken out.
