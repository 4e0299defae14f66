# wipe-lets-stuck-gauge-idle-all

State: open. Rank 3.

- **Found by:** a model tester, on the second fix of [kwh-believed-for-empty-battery](kwh-believed-for-empty-battery.md). No release has it.
- **How it showed:** One gauge of three stuck at 999, and the area then lost its `state`. Both sound batteries stayed idle, with a warning, whatever was read.
- **Cause:** `is_in_mwh` judges a file by the newest reading and the outputs since, which were in `state`. Only an old kept file is left, and it is nearer to the figures in kWh.
- **Fix:** None was tried. The fix that caused it stays, since that bug gave unsafe outputs.
- **Test:** `tests/bugs/inputs/wipe-lets-stuck-gauge-idle-all.py`, an expected failure.
