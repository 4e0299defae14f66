# What a cycle may carry to the next

Limits on transfers, and concessions, outlasted their causes ([the bug](bugs/stale-guard-keeps-schedule-dear.md)). On 3 of 12 seeded grids,
a cycle after the outages had ended cost 0.4%, 4% and 13% more than a cold solve.

| Option | Outcome |
| --- | --- |
| Ease each limit by 0.5% a cycle, as before | A stale one lasts two days. A run of 30 cycles with no change also did worse than a cold solve |
| Carry nothing, or put the loads in the digest | Not built. It costs up to five solves ([national](national.md)), and a collapse that is deferred would never be guarded |
| Raise a binding limit within a solve, by a probe | Not built. The probe leaves parallel flows as they are, so it would overshoot |
| A digest of the equipment, and where a limit binds a second solve that keeps the other guards | Chosen from 500 buses. One seeded grid stayed 0.204% dearer than a cold solve, against the test's 0.2% |
| The same, with a second solve that is cold | Chosen for smaller grids |

The second solve stands if it is more secure, or as secure and cheaper. Otherwise the first stands, with the lower of the two bounds.
A limit that is found within a cycle is still rough, and that cycle's bound still rests on it.

## A bound that needs no second solve

If there was no time for the second solve, or it broke a limit, the bound fell to its floor, with every price at zero. That was true, and useless.
Now each limit that binds is tested by power flows with every bus's power at 1, 1.04, 1.1, 1.25, 1.5 and 2 times its own. The first that collapses bounds what a fresh limit could be, and the limit's multiplier
says what that much more is worth. The bound gives up just that. With no collapse in reach it is still the floor.

From 500 buses, the second solve is skipped where that worth is under 0.1% of the cost. Small grids still take it, since it is cheap there.
The congested day of 3,800 areas that showed the useless bound was not run again. A cut of it, with 760 areas and 12 periods, had a close bound both before and after.
