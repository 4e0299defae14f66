# reimported-plant-meets-old-row

State: fixed. Rank 2.

- **Found by:** a model tester, on the real programs.
- **How it showed:** A running area was renewed by `import` from the open cycle on, and a plant went from 0.5 MW at a share of 1 to 2 MW at 0.25. The running period was taken to have 2 MW of sun. When the battery tripped, the line went to 125%, with no alarm.
- **Cause:** The fix of [rescaled-load-meets-old-row](rescaled-load-meets-old-row.md) compared only loads, since a plant's profile is a share of its rating. But `import` rates a plant at the peak of what it imports.
- **Fix:** A column is restated when any figure that it multiplies changes, for any kind of device and any of its three profiles (`station/scales.rs`). So is one that a device moves to or from, and one that is left unused, since a device may come back to it with other figures.
- **Cost:** The area can't tell a plant that has really been derated from one that is restated. If the forecast lacks the running period, either withdraws its outputs, with an alarm.
- **Test:** `a_dropped_row_is_not_applied_to_anything_that_has_been_restated` in `crates/area/src/runner/tests/remembered.rs`, seen to fail without the fix, and `tests/bugs/outputs/reimported-plant-meets-old-row.py`.
