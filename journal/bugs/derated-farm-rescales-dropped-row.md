# derated-farm-rescales-dropped-row

State: fixed. Rank 1.

- **Found by:** a model tester, on the fix of [small-edit-rescales-dropped-row](small-edit-rescales-dropped-row.md). `3848b717` has it too.
- **How it showed:** Three wind farms of 100 MW shared a profile. A new case derated one to 20 MW, and the next rolling forecast raised the wind from 0.2 to 0.3. The dropped first row was scheduled with 60 MW of wind, where 44 was right. There was no alarm.
- **Promise:** docs/scheduler.md: a dropped row is restated only if "a new case and a new forecast have since restated a profile's unit".
- **Cause:** `shrinkages`, in `crates/scheduler/src/inputs/scales.rs`, offers the ratio of the sums in place, 300 to 220, even when most of the MW keep their figures. The fix guards only the other three ratios.
- **Fix:** That ratio is offered only if each such element's figure has changed, as a new unit would have it. Comparing each bus's sum failed, since the script's farms share a bus.
- **Test:** `tests/bugs/deliveries/derated-farm-rescales-dropped-row.py`.
