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

## A rough one first

We guessed that this stopgap also covered [a deep surplus](bugs/deep-surplus-misses-deadline.md) and [the largest grid](bugs/largest-grid-ends-hurried.md). On the real programs both were still skipped:
the first has no contingencies to leave out, and the second is too slow even without them.

So a rough schedule is made first. Areas stay on plan, and each period is solved alone, in corridors along every eighth period's dispatch. A period takes 0.1 s in that surplus, and 0.6 s on 9,241 buses.
From half of the deadline, the first solve waits until it is ready. Publishing an iterate that doesn't balance would be quicker still, but nobody could follow it.
