# small-edit-rescales-dropped-row

State: fixed. Rank 1.

- **Found by:** a model tester, on the fix of [added-unit-hides-new-unit](added-unit-hides-new-unit.md). It is a regression of that fix.
- **How it showed:** Two wind farms of 100 MW and a turbine of 2 MW shared a profile. A new case derated the turbine to 1 MW, and the next rolling forecast raised the wind from 0.2 to 0.3. The first period, whose row that forecast had dropped, was scheduled with 80.4 MW of wind, where 40.2 was right. That is more than either forecast has, and there was no alarm.
- **Promise:** docs/scheduler.md: "each row that it lacks comes from the highest earlier revision that has it". It is restated only if "a new case and a new forecast have since restated a profile's unit".
- **Cause:** `shrinkages`, in `crates/scheduler/src/inputs/scales.rs`, offers the ratio of the least figures and of the largest, even when nearly all the MW stand unchanged at their buses. `new_unit` then takes any factor between 1 and the square of the weather's change.
- **Elsewhere, by reading:** The same goes for loads, and for a case that adds a new least element while any other figure changes.
- **Fix:** The ratio of the least or of the largest figures is offered only if it turns all of one case's MW into figures of the other. The sum's is offered only if at most half of either case's MW keep their figures.
- **Cost:** A new unit is missed if the buses are renumbered too, and most of the MW happen to have figures from before, as a farm is split.
- **Test:** `tests/bugs/deliveries/small-edit-rescales-dropped-row.py`, and the test in `scales.rs`, which also adds a farm and derates the others.
