# schedule-beats-own-bound

State: open. Rank 2.

- **Found by:** a model tester, among random small days.
- **How it showed:** A secure schedule's moves cost -1,349.7, but its `cost` and `cost_lower_bound` were -1,332.3, with no penalty.
- **Cause:** Not found. It takes a plant with a `response` and no range, whose guards can't be kept. The bound is out by the same amount as the cost.
- **Tried:** The first day had a starting plant, and is right now that [such a plant takes no share](starting-plant-empties-others.md). The same day with a plant whose `Pmin` is its `Pmax` is still wrong. Leaving the charge for rounding out of the cost, where a guard's penalty is larger than it, changed nothing, and was taken out.
- **Test:** `tests/bugs/schedules/schedule-beats-own-bound.py`. With `--rigid` it is expected to fail.
