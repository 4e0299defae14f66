# calm-savings-drift

State: open. Rank 3.

- **Found by:** `bench/cycles.py --against`, which a model wrote, with 24 areas of seed 11.
- **How it showed:** By the sixth calm cycle, the schedules saved 0.9% less than on `3ab0db88`, and 3.5% less with end charges. Two areas' sets were 4.0% and 4.6% smaller, each in one cycle.
- **Cause:** Unknown. [The stores hold other energies by then](../levelling.md), which may explain some of it.
- **Fix:** None yet.
- **Test:** None but that benchmark.
