# largest-grid-ends-hurried

State: open. Rank 2.

- **Found by:** `bench/national.py`.
- **How it showed:** With ramps and every branch's outage, 9,241 buses took 84 to 88 s and 9.4 GB on 32 cores. One hurried schedule passed a ramp by 584 MW, and one on eight busy cores by 976 MW with nothing secured. Both said so.
- **Cause:** A late surprise in one period has the whole day solved and checked again. See [the journal](../national.md).
- **Fix:** None yet. The last resort now keeps the ramps, which is tested only on a small grid.
- **Cost:** None.
- **Test:** None.
