# rerated-plant-loses-running-outputs

State: open. Rank 3.

- **Found by:** a model tester, on the fix of [reimported-plant-meets-old-row](reimported-plant-meets-old-row.md), which brought it in.
- **How it showed:** The forecast began at the open cycle, and a small plant's `p_mw` rose by 1% during a passed period. All outputs were withdrawn, with an alarm. The battery idled, and the line went to 150%.
- **Cause:** The area can't tell a rerated plant from one whose shares were restated, so it forgets the plant's dropped row. It writes no outputs for a period that lacks a row.
- **Fix:** None was tried. Taking the row as no sun would be safe for a plant that can stop, but it would spend the stores in the plant's place, and could state a false shortfall. The fix that brought this in stays, since its bug overloaded a line with no alarm.
- **Cost:** None.
- **Test:** `tests/bugs/area/rerated-plant-loses-running-outputs.py` is expected to fail.
