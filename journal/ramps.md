# Ramps

## The problem

On a day of RTS-GMLC, schedules asked generators to move faster than they can. A ramp joins two periods, and the optimiser solved each period's grid alone
wherever the areas were held: on plan, when settling, and before a strict solve.

## The coupling

A DC prototype had shown that the areas' preconditioner fails for generators, since they set the prices: 2,500 rounds on 1,354 buses, against 30 with a block-tridiagonal Schur complement.

A ramp's multiplier is a toll on the generator's price, so a period's matrix keeps its pattern. The ramps with *grip*, which is weight times the generator's elasticity, are held in that complement.
Its entries need only half a solve for each generator, along one path of the elimination tree. Each other ramp adds twice its weight to its generator's curvature, which bounds its true effect, so no further search is needed.

The figures are from the `stand_ins` example with `--ramp`, where four generators in five may move that share of their range, or three times it. Steps repeat exactly. The machine was too busy for fine timing.

| which ramps are held, on 1,354 buses, 32 periods, 3% | steps on plan | then of the whole day |
| --- | --- | --- |
| Those within 15% of a limit, and up to 32 by grip | 43, and no end on 96 periods | 27 |
| Up to 200 with a grip over 0.3 | 18 | 12 |
| All with a grip over 0.05, 0.3 or 2. **Over 1 is kept** | 16 | 11 |

**A wrong guess:** that a ramp far from its limits needs no holding. Its generator then can't move in all periods together, and the day crawls.

| a period's step, on the generated grid with 100 areas | steps at 1% | at 0.3% |
| --- | --- | --- |
| One length for all | 37 | 61 |
| Each its own | 31 | |
| At most its neighbour's over 0.8 | 27 | 29 |
| **Over 0.6** | 25 | |
| Over 0.5 | 24 | 29 |

Letting a period that lags aim higher took the solve on plan from 23 steps to 21 at 1%, and from 66 to 50 at 0.1%.

## Where the joined solve starts

Periods are first solved alone, which is robust and leaves a schedule in hand. They are joined from their iterates at some barrier. The band [was](national.md) factored on one core, in about 2.3 m³ operations a period for m ramps.

| barrier, in MW, on 2,869 buses, 24 periods, 3% | held in the first four steps | steps on plan | band's work |
| --- | --- | --- | --- |
| 2 | 311, 184, 121, 61 | 18 | 1 |
| 2, holding 160 at most | 153, 153, 153, 153 | 19 | 0.42 |
| **0.3** | 115, 70, 56, 48 | 18 | 0.06 |

At the first, the band was 3% of the CPU, and the paths 6%. Nearly all of the ramps' cost is the periods' own factoring in those further steps: 380 areas on 2,869 buses took 35 s against 10 on four busy cores.
Stopping the lone solves at that barrier, and the solve on plan earlier, would save about a third. Neither was tried.

## Ramps that can't be kept

A MW past a ramp costs three times an MVA of overload, since relief that a plant can't deliver is none. It must be under half of unserved load's ten, because serving a MW can pass two ramps.
An excess that two periods' output limits force is left out of the solve and added to the answer, so a plant that follows its forecast starts no strict solve.

## Lost: settling stubborn periods alone

`alternatives/ramps-settle-apart.patch`. With contingencies, one period could keep the whole day settling for 40 steps. But it failed alone too, in seven tries of seven, and on other days the ramps were not yet kept at that point.

## From one cycle into the next

| where the first period's origin comes from | verdict |
| --- | --- |
| The scheduler's own state | The standby has none, and a wiped disk loses it |
| A new input file that the publisher delivers | A second write, which can be lost after the first |
| **The published schedule** | Chosen. It already holds the outputs, and names the case that their rows belong to |

Past 32 MB the registry keeps only those outputs' hash. Such a grid needs `meter.csv`, and an alarm says so.
