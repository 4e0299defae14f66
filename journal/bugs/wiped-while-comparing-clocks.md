# wiped-while-comparing-clocks

State: fixed. Rank 3.

- **Found by:** a model developer, with the simulation: one seed in several hundred.
- **How it showed:** A starting replica's disk was wiped under it, and 0.3 s later it joined without its payloads.
- **Cause:** It compared clocks after its last look at the disk, and that waits up to a second for a silent replica.
- **Fix:** It compares them before it looks for its payloads.
- **Cost:** None.
- **Test:** The simulation's check of each joining replica's disk, seen to fail on seed 1127 without the fix. A seed's faults change with the code, so none is pinned.
