# upgraded-area-refuses-own-files

State: fixed. Rank 2.

- **Found by:** a model tester, on `06cf3ff1`. No release has it.
- **How it showed:** After an upgrade, a network with one more cable was refused. An area that lost `state` had no summary.
- **Cause:** A fault that stays in force was known by its exact text, whose figures follow the cables. With no `state` there was nothing to
  compare it with.
- **Fix:** Faults are compared by file, place and words. Files that stay in force in this way are also kept in `.last-good`.
- **Cost:** That needs a folder which the area can write, and one start with its `state`. The step is still widened at the rating, so a
  lightly loaded substation keeps a needless alarm.
- **Test:** `tests/bugs/networks/upgraded-area-refuses-own-files.py`, which failed without the fix.
