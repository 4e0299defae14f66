# largest-grid-ends-hurried

State: open. Rank 2.

- **Found by:** `bench/national.py`.
- **How it showed:** With ramps and every branch's outage, 9,241 buses take 46 to 67 s and 9.9 GB on 32 cores, and prove 90 to 92% of the savings.
- **Cause:** The gap falls slowly, and each review of the guards sets some periods back. Twelve periods alone converge in 30 steps. See [the journal](../corridors.md).
- **Fix:** None yet. Such a schedule now [keeps its ramps](hurried-schedule-passes-ramps.md).
- **Cost:** None.
- **Test:** None, and it was not run again. It needs a public grid, 10 GB and a race with the clock, so only the benchmark shows it.
