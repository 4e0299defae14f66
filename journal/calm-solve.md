# The national solve in a calm cycle

## The problem

In [the national runs](national-cycle.md), a calm cycle whose gate came 5 s after the last result was solved from nothing, in 20 to 28 s. So was a cycle that was frozen again. A scheduler also peaked at 20 GB, against 0.5.0's 10.

Replays of the optimiser alone had hidden the causes, so these figures are from a real scheduler and one real replica, over five consecutive cycles. The day is that of `bench/many_machines.py --seed 90417` on 2,869 buses.
Each of the 3,800 areas has the summaries of one of 50, chosen by size and made afresh for each cycle. They are saved within 6 to 18 s, and the gate closes at once. `alternatives/rolled-start.patch` has the rig.
Everything shared six cores of a very busy host, where one step took from 1.2 to 2.1 CPU-s. **So trust the steps and the bytes, and not the seconds.**

## The roofline

| part of a cycle, on the quietest run | CPU-s |
| --- | --- |
| Preparing 3,800 new sets | 20 |
| Foreseeing room, prices on plan, and the grid's first steps | 7 |
| 24 steps and their reviews | 31 |
| The bound and the settling | 3 |
| The whole check of contingencies | 10 |

The earlier roof of 3 s left out the first row, but a calm cycle's summaries all come just before its gate. With a perfect start and three steps it would need 37 CPU-s of these 71, or 4.6 s on eight such cores.
The national schedulers took two to three times as long as that sum allows. We didn't find out why.

## What was wrong

| cause | change | its own gain |
| --- | --- | --- |
| A rehearsal begins as the cycle opens, before any new plan has come, so its last period is a copy of the one before. That was 0.97 to 1.2% of the load out, and over 1% the head start was dropped | The last period may be 3% out | All of 15 calm gates went on from the rehearsal, against 2 of 8 |
| A cancelled rehearsal fell back on solving the plans, and then did so again with no margins | A cancelled slow solve returns at once | About 9 CPU-s and 0.7 GB in each cycle, beside the gate's solve |
| Only rehearsals left a waypoint | The gate's solve leaves one too | Frozen again with 20 more fallbacks: 10 steps, not 24. With 100: 18, not 27. They proved 99.66% and 99.03% |
| Heaps never shrink, and each solve's new threads took other arenas | One arena a core | With outputs written, a peak of 8.3 GB by the fourth cycle, against 15.3 |

The first change made one gate of eight far worse. Its rehearsal had taken one step, and the room in voltages was fitted to that dispatch. It fell short, and the second solve went back to that step: 47 steps in all.
So a rehearsal that stopped short of its waypoint now gives no margins, and the solve that goes on from it leaves a waypoint of its own. None of the next seven gates was solved twice, which is too few to show that it can't happen.

| cycles 2 to 5, in each of two runs | `73cb5446` | `689913c7` |
| --- | --- | --- |
| Steps, with the rehearsal's | 24, 29, 34, 32; 27, 40, 31, 31 | 25, 24, 25, 24; 24, 24, 24 |
| Steps of the gate's solve | 19, 24, 24, 24; 17, 24, 24, 24 | 17, 22, 24, 20; 18, 22, 21 |
| Gate to published, s | 20, 22, 22, 20; 17, 27, 25, 24 | 17, 16, 21, 17; 22, 22, 23 |
| The cycle's CPU-s | 93, 103, 113, 113; 106, 129, 107, 110 | 112, 107, 123, 130; 107, 104, 116 |
| Peak memory with no outputs, GB | 13.2; 13.2 | 8.9; 9.3 |
| Savings proven, at least | 99.4% | 99.4% |

The last run was cut off by its time limit. Every contingency was secured.
**No gain in time or CPU showed through the noise.** While the sets are being prepared the cores are full anyway, so a rehearsal can only move work, and taking in the real sets costs about five more CPU-s. It pays where the gate leaves idle time.

## Starting from the last cycle's iterate

[It had lost once](head-start.md#starting-from-the-last-cycles-waypoint-lost), from 0.3% of the cost. This time only the iterate was kept, from further out, and every choice was made afresh. From nothing, each of these cycles takes 24 steps.

| the iterate was taken at | the new periods | steps |
| --- | --- | --- |
| 0.8% of the cost | The last is a copy | 34, and then 42 |
| 4% | The same | 22, and then 25 |
| 4% | The last one's barrier is 30 times as high | 20 |
| 4% | The last is solved alone from a flat start | 17 |
| 4% | The last eight are | 21 |
| 4% | The barrier rises tenfold, or fiftyfold, over the last 24 | 17, or 20 |
| 4% | It rises thirtyfold over the last eight | 17, and then 19 and 20 |

Three quarters of the day takes whole steps by the tenth. But the jam isn't the new period's alone: it spreads over the last 25, probably along the ramps of the morning.
The best row took 43, 46 and 49 CPU-s, against 57, 60 and 54, which is a sixth of a calm cycle's 71 at best. It lost ground in each cycle, was tuned on one morning, and gains nothing where gates are 15 minutes apart. **It is not in.**

## What else failed

We guessed that the last period's plans could be extrapolated. They are too noisy: over the day a straight line was further out than a copy in most periods.

## What stands in the way

Preparing the sets and the check are 30 CPU-s that no start removes. Half of the first finds each set's point nearest to its plan, which its area could send. That needs a new format.

## The harder days

These are single runs of `bench/national.py`'s fleets at `8b8a6045`, with stated errors and no rehearsal, on six busy cores. Both miss their targets, and nothing above was aimed at them.

| day | hurries after, s | s | savings proven | contingencies not secured | GB |
| --- | --- | --- | --- | --- | --- |
| 2,869 buses, congested: a first cycle, and the next | 40 | 80 and 80, both hurried | 99.5% | 2 and 3 of 4,582 | 6.0 |
| 9,241 buses: a first cycle | 110 | 327, hurried, in 1,800 CPU-s | 84% | 14 of 16,049 | 9.4 |
