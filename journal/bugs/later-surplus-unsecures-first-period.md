# later-surplus-unsecures-first-period

State: open. Rank 2.

- **Found by:** a model tester, after the fix of [`light-load-stalls-solve`](light-load-stalls-solve.md). 0.6.0 secures the first grid, and loses the second's room too.
- **How it showed:** On six buses, a surplus in the second period left the ordinary first one with 134% on a line after a trip, where it had had 77%. On another grid it lost its room for errors.
- **Cause:** All periods share one solve, and a day with a flooded period was spared the guards and the further solves that had secured the others. By reading, not by a trace: a flood's penalty differs by chance from one schedule to the next, by more than the other periods' insecurity costs.
- **What failed:** Solving the day again with no period spared, whenever an ordinary first period lacked anything. That mended the second grid in five runs of six. On the first it gave 115%, or was dropped for time after a minute on busy cores. So undoing the earlier fix wouldn't end this either, and that stays.
- **Left to try:** Solving flooded periods apart, or choosing between two schedules by their ordinary periods alone.
- **Test:** Its script, also with `--room`. Which schedule a solve ends on is partly chance.
