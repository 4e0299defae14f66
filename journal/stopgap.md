# A schedule that contingencies can't make late

Hard days with contingencies [were skipped](bugs/overloaded-day-outlasts-deadline.md). A tester's day took 7 s without them, and over 255 s with them.

| Option | Outcome |
| --- | --- |
| Look at the time in more places | Done, so that a cancelled solve ends. Alone it leaves nothing to publish, and one sweep of a huge contingency can't be cut short |
| Solve without guards first, in every cycle | Not built. It would add those 7 s to an ordinary day's 33 |
| Refuse large contingencies | Not built. It doesn't help the overloaded day, and would refuse stored inputs |
| Solve without guards beside the first solve, from half of the deadline | On three cores its solve was still going at 5/8, which leaves little slack |
| The same from 3/8 | Chosen. An ordinary day pays nothing |

The stopgap keeps the ramps and the intact grid's limits as any schedule does, but secures nothing. So it waits until 9/10 of the deadline.
It passes on the guards that its cycle was given.

At first it waited until 15/16, and the tester's day was still skipped. The guess that its solve was too slow was wrong: an area had gone silent,
so the registry refused the schedule and froze the cycle again, with 7 s left. Such a schedule is now [amended](late-changes.md).
