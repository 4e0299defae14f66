# rerated-plant-loses-running-outputs

State: fixed. Rank 3.

- **Found by:** a model tester, on the fix of [reimported-plant-meets-old-row](reimported-plant-meets-old-row.md), which brought it in.
- **How it showed:** The forecast began at the open cycle, and a small plant's `p_mw` rose by 1% during a passed period. All outputs were withdrawn, with an alarm. The battery idled, and the line went to 150%.
- **Cause:** The area can't tell a rerated plant from one whose shares were restated, so it forgets the plant's dropped row. It writes no outputs for a period that lacks a row.
- **Fix:** A dropped row is kept with the figures that it scaled, so its period keeps its megawatts. The outputs are also judged under the new figures. If they are unsafe there, they stand as `unscheduled`, with an alarm.
- **Cost:** That schedule's later periods are cut off. A device that changes its column, or its id and figures at once, still leaves the period with no row.
- **Test:** `a_period_whose_row_is_dropped_keeps_its_outputs_whatever_is_rerated` in `crates/area/src/runner/tests/remembered.rs`, and `tests/bugs/outputs/rerated-plant-loses-running-outputs.py`, which fails on 0.3.0.
