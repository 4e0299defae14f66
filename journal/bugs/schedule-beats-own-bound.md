# schedule-beats-own-bound

State: fixed. Rank 2.

- **Found by:** a model tester, among random small days.
- **How it showed:** A secure schedule's moves cost -1,349.7, but its `cost` and `cost_lower_bound` were -1,332.3, with no penalty.
- **Cause:** A plant with a `response` and no range makes the reserve's guards impossible to keep, by 0.012 MW. That is within their tolerance, so the solve ended with the excess unpaid, and charged it as rounding at the guards' whole price. Only what was charged as insecurity was taken off a secure schedule's cost.
- **Fix:** What guards leave unpaid counts as insecurity. The first day had a starting plant, which [now takes no share](starting-plant-empties-others.md).
- **What failed:** Leaving the charge for rounding out where a guard's penalty was larger than it. That penalty was nothing here.
- **Test:** `tests/bugs/schedules/schedule-beats-own-bound.py`, also with `--rigid`, which failed before.
