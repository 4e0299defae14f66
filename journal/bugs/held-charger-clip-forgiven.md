# held-charger-clip-forgiven

State: fixed. Rank 2.

- **Found by:** a model tester, on the first fixes to the area's outputs. `0e0760a` has it too.
- **How it showed:** A charger's limit clipped its plan in a period with no outputs. The next left it 0.391 MWh behind, of 0.25.
- **Cause:** With no outputs, a charger was taken to keep to its whole plan.
- **Fix:** What is clipped is booked then too, and for periods that no orders came for.
- **Cost:** None.
- **Test:** `a_charger_falls_behind_by_what_is_clipped_while_it_has_no_outputs` in `crates/area/src/runner/tests/unknown.rs`, seen to fail with the fix taken out.
