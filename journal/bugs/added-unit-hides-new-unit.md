# added-unit-hides-new-unit

State: fixed. Rank 1.

- **Found by:** a model tester, on the fix of [new-farm-rescales-dropped-row](new-farm-rescales-dropped-row.md). By the code, it is a regression of that fix.
- **How it showed:** A new case restated a wind farm from 2 to 8 MW, and the next rolling forecast quartered its profile. The case also had a second turbine at that bus, or listed the farm as two units. The first period was scheduled with 3.36 MW of wind, where 0.84 was right.
- **Promise:** docs/scheduler.md: "If a new case and a new forecast have since restated a profile's unit, such a row is restated too."
- **Cause:** `shrinkage`, in `crates/scheduler/src/inputs/scales.rs`, drops a bus whose count of elements has changed. With none left it gives 0/0, so the row isn't restated, and [dropped-row-keeps-old-unit](dropped-row-keeps-old-unit.md) is back.
- **Elsewhere, by reading:** Elements are matched by their bus's number. So the same follows if the buses are renumbered, and a load that is split between two buses gives a wrong factor.
- **Fix:** Two cases can't say which element is which, so they now only offer factors: that of the elements in place, of the sum, of the least and of the largest. The last three need no bus numbers. The one nearest to the profile's own growth counts, if that growth is nearer to it than to 1. So a restated row is always nearer to the new forecast than it was. Elements that have only come or only gone offer none.
- **Cost:** If elements come or go as the unit changes, and the weather changes too, a neighbouring factor can be chosen. A figure that is listed again unchanged at its bus, beside a restated one, still passes for a new element.
- **Test:** `tests/bugs/deliveries/added-unit-hides-new-unit.py`, also with `--split`, and the test in `scales.rs`, which also renumbers buses and splits a load.
