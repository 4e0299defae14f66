# later-surplus-unsecures-first-period

State: open. Rank 2.

- **Found by:** a model tester, after the fix of [`light-load-stalls-solve`](light-load-stalls-solve.md). 0.6.0 secures the first grid, and loses the second's room too.
- **How it showed:** On six buses, a surplus in the second period left the ordinary first one with 134% on a line after a trip, where it had had 77%. On another grid it lost its room for errors.
- **Cause:** A trace showed that the ordinary solve had secured the first period. The strict solve then lost 0.1% more of the flood in the lines, which counted as less violation, and it had left the first period's guards unresolved. Our first guess, that the flooded period's missing guards were to blame, was wrong.
- **Fix:** On a day whose only violations are in flooded periods, a strict schedule that leaves the other periods less secure is taken only if it lessens the whole penalty by 1%. Both grids now hold, and so do three of four other seeds that had failed.
- **What failed:** Solving the day again with no period spared, whenever the first lacked anything: on the first grid that gave 115%, or was dropped for time after a minute. Mending each period apart changed nothing.
- **Cost:** Up to 1% more of a surplus may be left.
- **Still open:** With `--room --seed=63` the first period is secure, but lacks room. It did so before that earlier fix too. Solving flooded periods apart wasn't tried.
- **Test:** Its script, also with `--room`.
