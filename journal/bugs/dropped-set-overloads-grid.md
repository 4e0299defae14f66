# dropped-set-overloads-grid

State: fixed. Rank 1.

- **Found by:** a model tester, with a script on the released program.
- **How it showed:** An area that was enrolled for 20 MW saved a set of 9,000 MW. It fell back, but only after a whole solve, so the stopgap left eight other areas' line overloaded.
- **Cause:** A set was held against its limits only through the solve's setpoints.
- **Fix:** `enrolment.rs` holds a set's two known points against the limits before the solve, or any rehearsal. A set that goes far past them only when prices draw it is caught at that step, and the solve starts again at once.
- **Cost:** None that could be measured. Facets for the limits in every set were [not added](../one-area-costs-only-itself.md).
- **Test:** `tests/bugs/schedules/dropped-set-overloads-grid.py`. `crates/scheduler/src/plan/tests/enrolment.rs` has the set that is drawn out.
