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
