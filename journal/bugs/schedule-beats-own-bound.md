# schedule-beats-own-bound

State: fixed. Rank 2.

- **Found by:** a model tester, among random small days.
- **How it showed:** A secure schedule's moves cost -1,349.7, but its `cost` and `cost_lower_bound` were -1,332.3, with no penalty.
- **Cause:** A plant with a `response` and no range broke its guard by a hair, which is forgiven. But that guard's penalty set the prices at which the solve's rounding is charged, and that charge stayed in the cost.
- **Fix:** Where a guard's penalty makes rounding dear, the charge counts with that guard's. [A starting plant takes no share](starting-plant-empties-others.md) any more, which alone mended the first script, but not the same day with a rigid plant.
- **Cost:** None.
- **Test:** `tests/bugs/schedules/schedule-beats-own-bound.py`, and the same with `--rigid`, which failed before this fix.
