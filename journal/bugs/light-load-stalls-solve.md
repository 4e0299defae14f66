# light-load-stalls-solve

State: open. Rank 2.

- **Found by:** a model tester, on `daff40f1`. 0.5.0 does the same.
- **How it showed:** PGLib's `case588_sdet` at 0.55 of its load, with 84 contingencies, 35 areas, eight periods, one thread and no `[clock]`, had no schedule after 150 s. At 0.7 of its load it takes about a second.
- **Cause:** Not the supply voltages, as we had thought. The load is under what the generators must give, by up to 550 MW, so the day has no lawful schedule. Without contingencies it is solved in 0.5 CPU-s. With them, many loadings stay broken and get guards, a step goes from 8 ms to about 400, and each whole check finds thousands of MVA that no guard foresaw. So one solve uses all five checks and 106 steps, or 54 CPU-s. A day with a violation is then solved again with less room, with none, and strictly.
- **Fix:** None. Ending such a solve at its first check would save five sixths of it, but days with a slight violation need those checks for their security, and we had no way to tell the two apart that had been tried on both.
- **Cost:** Time only. The [stopgap](../../docs/scheduler.md) is due by the deadline, or with no `[clock]` after 216 s.
- **Test:** Its script, on a generated grid.
