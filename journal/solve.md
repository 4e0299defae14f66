# The solve, with classes of store

## The problem

Summaries grew from 7 columns and 2 chains of links to 17 and 8. The solver took 8 at most. Q was free, and stored energy had no
worth at the horizon. The aim was a schedule well within 0.3 s of the gate on eight cores. **That was missed:** it takes 0.6 to 0.7 s.

## The worth of stored energy

| design | verdict |
| --- | --- |
| A price on the day's net P | Needs nothing of the summary, but it credits curtailment and losses as though they were stored |
| A new field in the summary | A new format, for one sum |
| Columns named `…stored_mwh`, in the last period | Built. No format changes, and charging and releasing at once now costs something |

With an area's price *p*, energy can be bought at the cheap price plus *p*, and sold at the dear one less *p*. Their midpoint doesn't
depend on *p*. At that worth an area moves its stock only if a whole cycle would pay. The savings of a generated fleet fell
from 8% of its cost to 2.3%, though its summaries changed too.

On a grid with flat prices, savings can now be millionths of the cost. A floor of 2 × 10⁻⁷ of the cost for rounding let one such day end
`Optimal` with 96% proven. The floor is 10⁻⁹ again, unless there are no savings to tell from rounding.

## Roofline

For eight areas and one period, with 9 joined columns, 8 chains and 48 rows of facets:

| part | vector operations a step | state | bytes moved a step |
| --- | --- | --- | --- |
| facets | 11,000 | 11 kB | 35 kB |
| links and the periods' matrices | 5,000 | 26 kB | 190 kB |

380 areas are 51 teams, so 22 steps are 1.7 billion operations and 24 GB. At two 512-bit operations a cycle that is 0.3 CPU-s, and with
AVX2 0.6. At the 5 to 9 GB/s that one core draws, the bytes take 2.7 to 4.8 s. We measured 3.8 CPU-s with AVX2, and 0.45 s on 32
cores against 0.6 on eight. So bytes are the roof, the solve is on it, and the instruction set hardly matters. Huge pages gained
nothing. A team's 3.5 MB don't fit a core's cache, so each of a step's ten sweeps goes to memory.

Next: fuse factoring with the predictor's aim, leave out the links' zero coefficients in P and Q, and solve the predictor with the
single-precision factor. Each would save 5 to 10% of the bytes. The links' cost is about cubic in the chains.

## Steps

Steps repeat exactly, and the machine was too busy to time, so these are counts on real summaries.

| tried | steps, for 96 areas | kept |
| --- | --- | --- |
| As before | 23 | |
| Aim at a quarter of the gap at most. The predictor got 0.3 of the way, but the corrector 0.9 | 22 | yes |
| Aim by the last predictor, so that a team's two phases become one | the same | yes |
| No predictor | 30 to 40 | no |
| A predictor that aims at 0.1 to 0.4 of the gap | 21 to 54 | no |
| Barriers 4 times higher or lower on links, bounds or deviations | 21 to 25 | no |
| Starting from part of the way to the nearest point | 21 to 30 | no |

On 380 areas, centring a team only when one of its areas steps under 0.2, and letting laggards aim higher, took 22 steps
against 21, but 4,245 factorings and directions against 5,578. With no centring at all it was 26 and 5,649.

## Before the gate

**Built: the same solve, begun early.** It starts when the last summary arrives, or in a clock's last 5 s, and stands only if the gate
freezes the same problem. So it can't change a schedule, and in a storm it wastes nothing.

**Lost: a head start without the slowest areas** (`alternatives/scheduler-head-start.patch`). Twelve steps ran with the late areas on
fallback, and each late one then caught up alone at those prices.

| late areas | steps after the gate, of 96 areas | of 380 |
| --- | --- | --- |
| no head start | 22 | 21 |
| 0 | 12 | 10 |
| 1 | 13 | 30 |
| 4 | 20 | 39 |

A late area moves its pocket by MW where the lines have kW of slack, and every period jams. Holding the barrier, raising the grid's,
raising the late areas' own, and stopping earlier all gave 24 to 39 steps.

**Lost: leaving out areas that rest on their plans** (`alternatives/scheduler-resting.patch`, which also undoes that commit's other
changes). The multipliers of the search for the nearest point prove a range of prices at which an area does best on plan. We guessed that
70% would rest. Of stand-ins 23% did, and of real summaries 2%: in a few periods the marginal worth of power is 0 or 2, not 1.

**Lost: preparing at the lowest priority on the standby.** It would spare a shared machine 3 CPU-s, but the gate can wait behind it.

## One bad summary

Of eight hostile summaries, links with no room added no steps, but their factor took six teams' time. A limit on that work replaced the
limits on counts. A store with no end gave a cost of −4 × 10¹⁸, ended `Optimal`, and threw every other area. It is refused now.

## One pass a step

The aim was still 0.3 s on eight cores. **It is missed again:** 0.63 s became 0.55 s, while the savings proven rose from 99.94% to 99.98%.
Wrong guess: that bytes were the whole roof. On Zen 5 a team's step takes 1.3 ms in the cache and about 2.2 ms from memory, and eight virtual
cores draw 70 to 90 GB/s. Facets run at the arithmetic's roof. The links take four times theirs, in short dependent chains.

Counts are on three fleets of 380, one of 40 and one of 1,520. Rounding alone moves a run by a step or two.

| change | effect | kept |
| --- | --- | --- |
| Start from a point on the way to the nearest one, where the stores' multipliers balance their worth | 24 steps became 22, for no further work | yes |
| Prove 99.96%, not 99.9% | One or two steps more, and often a second proof | yes |
| Areas predict at unchanged prices, in the phase that ends the last step | One step more, but one pass over the teams and one search. 200 rounds became 150 | yes |
| Nudge the areas into balance before settling | Their unequal steps left 0.2 MW at a bus, which cost half of the proven gap. At 1,520 areas, 29 steps became 24, with one proof | yes |
| Centre a team after a step under 0.3, not 0.2, and less boldly | One pocket had jammed for ten steps in one run of four. None did in eight | yes |
| No predictor, with the last step's second-order term (`alternatives/scheduler-lagged-corrector.patch`) | 28 steps against 22, each 0.7 of the work | no |
| Predict at the last step's change in prices | 27 to 70 steps | no |
| The links' factor in single precision | Never converged | no |
| Clipping each facet's multiplier, or a centring step before the proof | No fewer steps | no |
| Prefetching in every cold sweep | Nothing, on a quiet machine | no |

Starting from the last cycle's prices and leaving out far facets were not built. The first has the head start's fault above, and facets are a sixth of the time.

A loose bound had a worse fault. An area that two proofs left loose was no longer bounded at all, so a quarter of a small fleet's schedules had a
useless bound. Rounding alone could cause that. Such an area now keeps its first try, and a doubt that can't matter counts as tight.

## Around the solve

| change | effect |
| --- | --- |
| Prepare summaries only in full teams, until the last few | They had come one or two at a time, and a team of one takes nearly as long as one of eight |
| The standby only fetches until the gate closes | It prepares during the 0.35 s that a takeover waits anyway |
| Setpoints on a grid, and schedules packed | 4.9 MB became 1.7 MB, for 12 ms of packing. Publishing on many machines fell only from about 0.3 s to 0.25 s |
| Pack a column in one pass, and borrow its bytes | A summary is encoded in 2.1 ms, not 3.3, and decoded in 1.0, not 1.3 |

Preparing is 15 steps to get inside a set and 26 to its nearest point, as many as the solve itself. Only `cost_on_plan` needs the last 20. Taking
those after the schedule is in hand, or from the area, would halve it. Fetching and preparing also take turns, which leaves a backlog when a whole fleet saves within a second.
