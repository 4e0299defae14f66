# light-load-stalls-solve

State: fixed. Rank 2.

- **Found by:** a model tester, on `daff40f1`. 0.5.0 does the same.
- **How it showed:** PGLib's `case588_sdet` at 0.55 of its load, with 84 contingencies, 35 areas, eight periods, one thread and no `[clock]`, had no schedule after 150 s. At 0.7 of its load it takes about a second.
- **Cause:** Not the supply voltages, as we had thought. The load is under what the generators must give, by up to 550 MW, so the day has no lawful schedule. Without contingencies it is solved in 0.5 CPU-s. With them, many loadings stay broken and get guards, a step goes from 8 ms to about 400, and each whole check finds thousands of MVA that no guard foresaw. So one solve uses all five checks and 106 steps, or 54 CPU-s. A day with a violation is then solved again with less room, with none, and strictly.
- **Fix:** A period with more power left over than all generators could go down by is *flooded*. It gets no new guards, and what is lost in it is no cause for another solve. A day with a slight or a local violation has no such period. The script's light day takes 8.9 CPU-s, or 11 ordinary ones.
- **What failed:** Only leaving the guards out. Each solve still took all its 70 steps, and two solves differ by chance there, so room was blamed and the day was solved over ten times.
- **Cost:** A flooded period may leave more contingencies unsecured than it did, each with its alarm. It keeps room on branches, which spends a little less of the surplus on losses. On a large grid no distant starts are tried for it.
- **Test:** Its script, on a generated grid, which failed before.
