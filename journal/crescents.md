# Crescents

## The problem

On [a calm night](bugs/calm-night-forces-full-q.md), a rural grid's region is 16 Mvar long and about 20 kW wide, and losses bend it by 60 kW. Eleven of its periods kept a stump far from the plan.

## The steps

The figures are for that grid's 33 calm periods, each from one run with the steps above it.

| step | periods that leave out over 8 MVA | with a tolerance |
| --- | --- | --- |
| 0.5.0 | 11 | 5 |
| The hull's walls, for slivers only | 11 | 5 |
| A hub at the plan, with nothing else changed | no better in the 12 periods that we read, and three moved to the far tip | |
| The hull's walls for any slender set, with that hub and shorter rungs | 0 | 3 |
| Leaving out dents, by a parabola through all points | 2 | 0 |
| The parabola through the outer side, and short edges free to join any wall | 0 | 1 |
| Also trying the middle 60% and 35%, and preferring a set that holds the plan | 1 | 0 |

We first blamed the centre, which lies at a tip. It does decide where a thin set shrinks to, but the stumps came from the facets: each wall of the hollow side is cheap alone, and together they cut off
all but one tip. The first try at that did nothing, because a crescent of this width didn't count as a sliver.

The step before the last left one period with a tolerance of 25 kVA that it didn't need, so we kept the last although it has shorter sets.

On 48 small networks of our own, with 3 to 8 plants, the day's mean `error_mva` fell or stayed in 42, typically by a third. That was before the preference for the plan.

## What is still loose

The probes on the hollow side seek the most loss, and find local optima. Which they find depends on the walk, so any change moves them. On that grid, periods 48 to 60 gained and periods 64 to 79 lost, to about half of their
area in 0.5.0. Every one of them spans at least 4.7 Mvar.
