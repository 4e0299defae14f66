# Solving before the gate

## The problem

With 3,800 areas, 17 to 20 s of a 43 to 50 s cycle came after the gate, and both schedulers idled through the storm before it. Room for the areas' errors then made it worse. On PGLib's 2,869 buses with ramps and every branch's outage, an optimum always has voltages at their limits, so **every national day was solved twice,** and a congested one four times or more.

All figures are from the `after_gate` example, on the next cycle after a storm in four fifths of the areas. They are CPU-seconds on four busy cores of an AMD EPYC, and about 1.6 times what quiet cores take. Steps repeat exactly.

## The roofline

What no head start can remove is what depends on the last summary: its area's catching up, the steps that the grid needs to take it in, the bound, the settling, and the whole check of contingencies. On 2,869 buses a step takes 1.7 CPU-s, the bound and the settling 3.5, and the check 14.
With three steps that is 23 CPU-s. So the check is the roof, and only more cores, or publishing behind it, can lower that.

## The design

| option | verdict |
| --- | --- |
| Late areas on fallback, in a solve that pauses | [It lost](solve.md#before-the-gate): each moves its pocket by MW |
| A paused solve that takes in waves of sets | A prototype left 6 steps of 27. But its iterate borrows every set, so it must know all waves at the start, and it decides nothing that needs a finished schedule |
| **A whole rehearsal, which leaves an owned waypoint** | Chosen. A waypoint costs about a step to take and half of one to restore. Any later solve can start there: the gate's, one after a late change, or one for more room |
| One solve spread over machines | Not built. A model that replayed each item's CPU time, at 100 MB/s and 0.25 ms a message, gave 7.4, 5.8, 4.1 and 2.8 s on 1, 2, 4 and 12 machines. Congested it gave 14.8, 15.1, 11.4 and 8.5 s, and 46 s across sites. A step exchanges 9 MB, and a round 3.3 MB in 12 successive messages. Losing any worker would void the solve |

A stand-in needs nothing of the optimiser. It is the old set, and one more fixed exchange at its bus for the change of plan.

**What may rest on a stand-in.** The steps, the bound and the check all use the real sets. But some choices shape the problem itself: the worth of stored energy, concessions, limits on transfers, and the room that is kept or given up. A false plan could bend those.
So they are taken over only if the real plans and loads are within 1% of the load in every period, and no one bus is far out. A solve from nothing takes the same choices from the plans' dispatch, which is no nearer to the schedule.

## Figures

| after the gate | steps | CPU-s | savings proven |
| --- | --- | --- | --- |
| 380 areas on the generated grid, from nothing | 22 | 3.8 | 99.98% |
| With a tenth of the storm's areas late | 10 | 2.2 | 99.98% |
| 3,800 areas on 2,869 buses, from nothing, in two solves | 46 and 9 | 131 | 99.5% |
| With all 3,000 late | 9 | 41 | 99.6% |
| With 300 late, after a wave that took 10 CPU-s | 8 | 37 | 99.6% |
| Congested, the first solve from nothing | 51 | 128 | 99.1% |
| With all 3,000 late | 13 | 51 | 99.2% |
| With 300 late | 11 | 47 | 99.1% |

The congested rows went on from a rehearsal that was cut to its first solve. Each left the same three contingencies unsecured, in as many periods.

Each change by itself, on the day that isn't congested:

| change | CPU-s after the gate |
| --- | --- |
| Before: two solves from nothing, the second for room in voltages | about 190 |
| The second goes on from the first one's waypoint | 131 |
| The rehearsal | 41 |
| Waves | 37 |

## The congested day's further solves

It had been reported to be solved twice, and to end with a useless bound. It reproduces with stated errors. The first solve loses a contingency that the last cycle secured, so the day is solved with no margins, and again with fewer, at 120 to 140 CPU-s each. Room for headroom and in voltages follows.
In the solve with no margins a carried limit on a transfer bound, and the bound gave up 1,647 for it, which is 0.3% of the savings. A bound that was useless did not show.

A rehearsal makes all of those solves, and the gate's needs none. But together they take over a minute on eight cores, so they end only where the cycle has been open that long, as with a clock. A storm then changes the plans by 0.1% of the load, and the rehearsal stands. If it has not ended, the gate's short solve takes the place of the first, and the others follow as before.

## What it took

**New sets must come in soft.** On the generated grid few areas share a pocket, and they set its price. The solve also goes 25 times deeper than a national one, to 99.96%. So what worked on 2,869 buses jammed here. Steps after the gate, of 22, for 380 areas:

| the new sets' barrier, over the waypoint's | 2% late | 10% late | all late |
| --- | --- | --- | --- |
| 1 | 19 | 15 | over 14, with no end in sight |
| 10 | 13 | 11 | over 25 |
| 30 | 11 | 10 | 27 |
| **100** | **10** | **10** | 27 |
| 400 | 10 | 12 | 25 |

With none late it is 7. A soft area is elastic, and takes up what it differs by from its stand-in. The best barrier is that at which the day's gap would be about twice the savings, which on a national day is 3 times the waypoint's. There 1 and 3 gave 10 and 9 steps.

A waypoint at 100 or 300 times the wanted gap gave 10 to 12 steps with a few late. At 1,000 it gave 18 with all late, for as much CPU as from nothing. So such a day is rehearsed only for its last eighth, when the cores of a shared machine begin to idle too.

**Any change of a margin is a jolt.** Finding the margins again at the rehearsal's last dispatch made a solve of the very same day take 15 steps, not 7. They now change only by what the real misses do.

**The savings had vanished.** A large day's plans aren't solved, and their bound was forgiven all margins at their multipliers. Margins cost several times the savings, so every national day with errors reported none.
Only margins that are priced at half of their penalty or more are forgiven now. The plans pay for the others at the schedule's own prices.

## What failed

| tried | result |
| --- | --- |
| Holding the barrier until the periods' steps are long, or raising it 4 or 16 times | 12 to 22 steps for 380 areas. The jam is in one pocket, and the whole day paid for it |
| The solve with no margins from the first one's waypoint (`alternatives/retries-from-waypoint.patch`) | It crawled for 35 steps at 20 times the wanted gap, and was given up. Dropping all margins moves the optimum by as much as the savings. A resumed solve is now given up after ten such steps |
| No review of the guards among the last steps, since each period reviews its own as it settles | One step fewer of eight or nine. It wasn't tried on a congested day, so it isn't in |
| Pulling a new set towards its stand-in's exchanges, in the prototype | 49 steps, 97% proven |
| Letting late areas only answer the prices, with no step, in the prototype | 97.6% to 99.6% proven, and a failed proof costs more than the steps |

## The national drill, and what it changed

The first drill of 3,800 real areas on many machines published 39, 56, 92 and 76 s after its gates, where 0.5.0 took 14 to 17. The replays above had missed three things.

- Its savings are 17,000 of a cost of 103 million, so the gap must fall by a factor of two million. At 30 times the wanted gap the grid has kW of slack, and any change jams it.
- Its margins are large, so [guards were lost](bugs/guard-within-margin-dropped.md) from cycle to cycle.
- A storm lasts 15 to 27 s, and a calm cycle 5, so no rehearsal of two solves could end.

The figures below are from a replay of that fleet's grid, buses and prices. Each area has the summaries of one of 76, chosen by size. They are single runs on four busy cores, where CPU-seconds vary by a fifth. Preparing the sets takes about 20 more.

| change | its own gain |
| --- | --- |
| Carry guards that bind by their margins | No proof in 76 steps became one in 25 to 28 |
| A waypoint at 0.3% of the cost | The solve for room took 12 steps, not 16 short ones. From the deep waypoint, the drill's gate took 59 |
| Foresee the room in voltages from the plans | One solve, not two: 52 to 62 CPU-s, from 108. The median bus needs 83% of what is kept, and one in a thousand over 114%. None fell short |
| New sets come in at three times the barrier, not once | 14 steps against 17, with all late |
| Waves go deeper as fewer areas are still to come | With a tenth late, 18 steps, which is no gain without the next row |
| Review the guards after the first step | Those 18 became 7. The review had come at the wanted gap, and found 83 MVA |
| On a congested day, bring the areas in at up to ten times the barrier | 26 and 29 steps, from 54 and 54: 104 CPU-s, from 149. **It costs** 4 to 7 steps on 1,354 buses, and would cost 5 on a day that isn't congested, so it follows the prices on plan |

| the solve after the gate | steps | CPU-s | savings proven |
| --- | --- | --- | --- |
| With no rehearsal | 26 | 61 | 99.4% |
| After a rehearsal, with every area's summary still to come | 14 | 42 | 99.5% |
| After three waves, with a tenth of the summaries still to come | 7 | 28 | 99.7% |

A wave takes 7 to 10 CPU-s. With a third of the areas late, two runs took 16 and 18 steps, since one or two periods held up the proof. So a head start saves between a fifth and a half of the solve.
We had expected far more. What stays is the catching up of new sets (5 CPU-s), the steps at 1.3 each, the bound and the settling (3.5), and the check (9.5).

### Starting from the last cycle's waypoint lost

`alternatives/last-cycles-waypoint.patch` moved the gate's waypoint on by a period, and gave the new last period a copy of the one before. On the replay with no margins a calm cycle took 7 steps and 34 CPU-s, against 26 and 64, and we thought it had won. The next cycle took 13.

| on the drill's fleet | result |
| --- | --- |
| From 30 times the wanted gap | No proof in 16 steps |
| From 0.3% of the cost | Still 3 times the wanted gap after 22. The new period's steps were 1% long, and its ramps passed that on to the 15 before it |
| The new period first steps alone | The same |
| Raising the barrier 8 or 64 times, with or without loosening every limit | No proof in 20 |
| Loads 1.5% lower | The gap fell to a third in 22 steps |

Solving the last few hours again from a flat start would probably mend it. But every set is new in every cycle, so it could at best equal a rehearsal with all areas late.

### What else was tried

| tried | result |
| --- | --- |
| Preparing sets with shorter steps, bolder aims, or correctors on the way in | 8% fewer steps at best. An area takes about 11 to get inside, 5 to its centre and 16 to its plan |
| Bringing the areas in later, at 0.3 or 0.1 of the cost | Both days crawled |
| A higher first barrier for the areas alone | The congested day still crawled |
| A first barrier and gaps ten times as high on 9,241 buses | Its first twelve steps each left 85% of the gap, against 75% |
| Letting a period that lags take steps alone | Begun for 9,241 buses. Its measurements were lost, and it was not repeated |

The check's vectors take 4.0 steps where their trials need 2.8. Grouping trials by the steps that they took in another period could save a third of it at most, and was not built.

## Not done

- **A calm cycle has no head start to speak of.** Its rehearsal shares the cores with preparing the sets, and the gate's solve goes on from wherever it had got to. [A later try](calm-solve.md) didn't change that.
- **A congested day whose margins cost a contingency is still solved five times or more,** unless a rehearsal has had the minutes to end.
- **The guards still don't settle on 9,241 buses.** Nothing here was aimed at that, and no whole solve was run.
- A solve for fresh limits trusts its other guards, and so finds a collapse late. On 1,354 buses one ran to 70 steps, and was then discarded.
- `attempts.rs` lists the optimiser's solves in order, but the scheduler's stopgaps are still beside it, in `punctual.rs`.
- A day with a violation, or a DC line that had to be held to one way, gets no head start.
- On a small grid the plans are still solved after the gate, for `cost_on_plan`. In a calm cycle on one machine the last eighth of the summaries comes within a few tenths of a second, so a rehearsal gets little done. Beginning sooner would cost the areas a whole solve's CPU, and with all sets late it saves none.
