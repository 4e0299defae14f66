# One solve after a national gate

## The problem

In [the national day](national-day.md), publishing took 57 to 68 s from the gate, and a draft came about every 20 s. The log didn't say why.

So each further solve now names its cause, and the `gates` example plays saved summaries to a real scheduler and replica, cycle after cycle, with orders, new forecasts and drafts.
The fleet is that day's: 3,800 areas on 2,869 buses, with a market, ramps and 4,583 contingencies. Each area has the summaries of one of 114, chosen by size and made afresh for each cycle.
All runs are single, on eight cores that the replica and compilers shared, so that the scheduler often had four. **Trust the solves, steps and CPU-seconds, and not the seconds.**

## Why the day was solved again

| cause | seen | change |
| --- | --- | --- |
| One line of 8,180 MVA lacked 17 to 47 MVA of room after its twin's trip, in six to eight periods. Its guard's margin comes from the idle grid's shares | At every gate | At each review, guards near their limits have their worst miss put through the audit's own power flow |
| Any lack on a branch was blamed on the voltages' room, so the day was solved with none, and then again to win it back | From nothing | Only a lack that the solve knew of is blamed on that |
| Voltages lacked up to 0.0017 pu. Their need jumps as generators reach their limits of Q, which the plans' dispatch doesn't show | At two gates of three | The room is fitted once, at 100 times the wanted gap. Each period's voltages are audited as it settles, and it balances again with more if it must |

Broken orders caused no solve.

**With a clock, no rehearsal ran.** The solve begins ahead in the last stretch before the gate, which is twice as long as the last solve. After one slow solve that was the whole cycle. Each new summary stopped the solve and began another, so the next gate was slow too.
That is why no schedule of that day from the seventh on went on from a rehearsal. While summaries are awaited, a slow day's solve now waits for 2 s of quiet, and a rehearsal that it stopped goes on. Within 90 s of the gate, waves no longer wait for the rehearsal's end.

`began_ahead=false` was no fault: a gate that closes with its last summary leaves no time to begin.

## Figures

The gate closes with the last summary. "After" also has that day's cheaper checks of contingencies, which are worth about 22 CPU-s a solve, but not its allocator.

| cycle | solves after the gate | CPU-s after the gate | seconds | cost | savings proven |
| --- | --- | --- | --- | --- | --- |
| The first | 4, and now 1 | 396 → 112 | 99 → 24 | 16,443,014 → 16,439,819 | over 99% |
| A storm, whose summaries take 30 s, and then 33 | 2, and now 1 | 195 → 53 | 35 → 14 | 17,045,544 → 17,042,266 | over 99% |
| A calm one, whose summaries take 10 s, and then 15 | 2, and now 1 | 176 → 81 | 31 → 18 | 17,067,828 → 17,060,857 | over 99% |

Every contingency was secured, and no room was lacking. With the room's changes alone, and the first run's timing, the three took 177, 104 and 130 CPU-s, though the calm one lost its rehearsal.
With a gate by the clock, 3 s after a storm's last summary, publishing took 6.5 s and 29 CPU-s. On many machines, with cores of their own, schedulers then published 3.8 s after a storm's gate, and 2.3 and 2.4 s after two by the clock.

Each change by itself:

| change | its own gain |
| --- | --- |
| Guards' room by power flows | One solve at each gate, of 9 to 17 s. It costs about 1 CPU-s a review, and a solve has two to four |
| No blame on voltages for a lack that wasn't foreseen | One solve of a first cycle, of 17 s |
| Voltages mended as periods settle, with no fit before | One solve, of 17 s. But 73 to 85 mendings cost twice what may be left unproven, so the day took two to seven more steps and settled again |
| The fit | One mending, and one settling: 70 CPU-s from nothing against 76 to 91, with no whole check in either |
| Room fitted to at most 1.2 times its need, where 1.3 was foreseen | The day is about 4,000 cheaper, of 17 million |
| No audit of voltages at the gate's start, if the misses are like the rehearsal's | 0.7 s |
| Room foreseen in 16 periods, not 96 | 0.6 to 1.5 s of each solve from nothing. The day needed as many mendings either way |
| Supplies probed beside the solve | 1.2 to 1.5 s, in which seven cores were idle |
| A cancelled rehearsal no longer begins a solve with no margins | 0.3 to 1.3 s of the cores, just as the gate's solve begins |
| The last waves halve those that are still to come | Not measured alone |

## The congested day is not mended

That is `bench/national.py`'s, in its second cycle. Its first solve leaves three contingencies unsecured where the last cycle left two, so it is solved with no room in voltages, with none at all, with less, with a concession, and with heavy guards, which alone takes 88 steps.
None of those with room secures the third, so **all room is given up, in every period.** Two solves for voltages follow. The rehearsal takes 1,030 CPU-s.

The gate's solve then takes 7 steps and 5.4 s. But its first period lacks room on 36 branches, [which it may not inherit](first-period-afresh.md), so the whole chain begins again. Two things were tried, and are in `alternatives/first-period-alone.patch`.

| tried | result |
| --- | --- |
| Solving the first period alone, which is the best that the day's could be. If it must give up the same, the inherited choice cost nothing | It takes a second. But here that period alone keeps all of its room, so it rightly spared nothing. No day was run on which it would |
| Before all room is given up, one solve that keeps only the first period's | It left three contingencies unsecured, and was rejected. So did one of the two solves for voltages, and the other didn't. The third may be lost by chance, and not to room |

So the next step is to find why that contingency comes and goes, and to give up room only in the periods that it harms.

## What failed

| tried | result |
| --- | --- |
| Mending a branch after the audit, with the areas held | Not built. Its room costs three times what may be left unproven, so the bound needs the day's own steps with that room |
| Fitting the voltages at 400 times the wanted gap, or to 1.08 times the need at 40 | Both saved about 1,400 more, but left one bus short after three mendings, which cost a solve. A mending now overshoots by what was lacking |
| Bolder aims for periods that lag, and for the areas | 32 steps against 31. Steps are cut short by limits, and not by their aims |

We guessed that the plans' dispatch in each period would foresee the voltages better than one in six. It doesn't.

## The solve that ended unproven

It is not mended, and was not reproduced. What follows is by reading, and from the log.

Both schedulers ended so, in the same storm. It wasn't haste, since no second solve would have followed. Each ended about a second after its draft, as solves with one settling and one check do.
That leaves one rule: `Incumbent::update` ends a search on the trusting bound, but `is_optimal` asks for the strict one. `Standard::is_met_by` then refuses an unproven day, and only an `Optimal` one may stand for the first solve from nothing.

The two bounds differ in two ways:

| difference | for and against |
| --- | --- |
| An area whose own bound has been loose twice is taken at its word, and isn't started again | The likelier. A slow day also takes a bound at each wait before it settles, so two waits can use up both tries, just after new sets have come in |
| Where losses pay in a period, the strict bound allows for all that they could earn | The solve from nothing would probably have met the same, and it ended `Optimal` |

More steps would mend neither, unless the area's tries were given back. In a replayed first cycle and a storm the two bounds were equal, so there was nothing to try that on.
The debug line "tried a proof" now gives their difference as `on_trust`. The next thing to try is to count an area's loose bounds only at proofs, and not at waits.

## What stands in the way

- **The last steps are slow.** After waves the gate's solve began at 13 times the wanted gap, and still took 13 steps, since a few periods take short ones after any change. From 5,000 times it took 19. Letting those periods step alone is still untried.
- **A calm cycle's rehearsal shares the cores with preparing 3,800 sets,** so it just reaches its waypoint, and the gate waits about 3 s for the last sets.
- A storm moves the plans by 3% of the load, so its rehearsal starts from nothing.
- The whole check with its audit is about a quarter of what is left.
- On many machines, one storm's solve from a waypoint ended unproven after 7 steps, and the day was solved from nothing: 16 s from the gate. [Why isn't settled](#the-solve-that-ended-unproven).
- If all sets are new and the rehearsal is still far from its waypoint, the gate's solve may drop it, for "too many areas have changed". That happened once.
- A congested day is [still solved five times or more](bugs/congested-day-solved-five-times.md).
- A first cycle with orders searches for its suspects twice, once for the prices with no orders.
