# thin-leader-delays-gate

State: open. Rank 3.

- **Found by:** `bench/limping.py`, which a model wrote.
- **How it showed:** With 380 areas, a leader's link of 10 Mbit/s made the last result 2.0 to 2.1 s later, where 2 s are allowed. A greedy operator made it 1.0 to 3.4 s later. No other area fell back. [The figures](../../docs/figures/registry.md#faults-at-a-storms-gate) have every run.
- **Cause:** Not traced. With the thin leader, all of the delay came before publication. The greedy clients ran on the same cores as everything else, with no pause, and their areas never became ready, so no solve began ahead of the gate.
- **Fix:** None yet.
- **Test:** `bench/limping.py --buses 40-120 --mix plain`, which needs 32 cores. With 80 areas on four cores, only the flood was late.
