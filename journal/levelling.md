# A levelling that nobody follows

## The problem

The `calm` example said that a calm cycle proved 1.8 periods. A profile of a real drill showed about ten, going by the time spent on pages, and more with each cycle.

The example had followed the summary's blends. A real area follows [the cheapest outputs](cheapest-outputs.md), which leave each battery on its plan.
So the baseline's first period of levelling never happens, and the next cycle must put it somewhere else. Each store added its arrears to its own first free periods,
at 40% of its power. Those differ from store to store, and fill up, so ever more periods got a new baseline, and each of them a new proof.
0.5.0 followed the blends, and never showed this.

## Options

The example now follows the cheapest outputs. These are means over ten calm cycles of the 24 areas of `generate --areas 24 --seed 1`, at a price of 60 for a move.
*Value* is what each summary would earn against a day of prices. Times are from a very busy machine, and good to about a fifth.

| the arrears go to | periods proved | in the first calm cycle | ms | value |
| --- | --- | --- | --- | --- |
| each store's first free periods | 8.4, and rising | 4.3 | 92 | 1 |
| one period that all share | 3.4 | 2.1 | 60 | 0.910 |
| the first, and one more | 4.3 | 3.0 | 58 | 0.954 |
| as many as bring some store 0.4% nearer to level | 4.2 | 3.2 | 66 | 0.998 |
| the same with 3% | 3.6 | 2.9 | 59 | 0.995 |
| the first, and as many as bring 1.5%, at 80% of usual power | 4.0 | 3.3 | 72 | 1.000 |
| **the same at 90%**, with the mends below | 4.8 | 3.2 | 69 | 1.002 |

A fixed number of periods fails, since the one store that is furthest off decides what its class can do. Periods are chosen greedily, by the sum of squares that they take off, with a slight preference for early ones.
The first is always among them. Without that, the `error_mva` of the period that is followed rose by a fifth in the first calm cycle. It is still 6% higher over ten cycles, and the median over all periods 1% higher.

## Two losses that only another fleet showed

Both were found by `bench/cycles.py --end-charges --against`, after the first form had landed.

- **A store that the network usually slows was held to that pace, but is traded at its whole power.** It fell further behind in each cycle. One congested area of seed 11 lost 15% of its sets' area in five cycles, and most of its stores' value in eight.
  We first blamed the rule for stores in no class, and then the network for refusing the new baseline. Three ways of allowing for the network changed no figure at all. Arrears may now reach 90% of the rating, and that area keeps its value.
  Going to the rating at once cost a weak area 4.5% of its mean area, so a store now gains only its usual power in a cycle, and keeps to that in the first period.
- **A store in no class could curb a kept day by a quarter.** One area of seed 1 lost 6% of its area. The bound is 12% again, as in 0.5.0. That costs a proof of the whole day now and then, which is about half a period a cycle in the mean.

So seed 11 is no longer unseen for this rule. With both mends, against the old rule:

| 24 areas, ten cycles | periods proved | sets' area | the worst area's, in any cycle | value | the worst area's value |
| --- | --- | --- | --- | --- | --- |
| seed 1 | 8.4 → 4.8 | 0.999 | 0.995 | 1.002 | 0.972 |
| seed 11, with end charges and many charger profiles | 11.9 → 5.3 | 1.000 | 0.988 | 1.001 | 0.989 |

Whole drills of seed 11, against `3ab0db88` over six calm cycles, are less good. The summed area stays within 0.2%, and the median `error_mva` within 2%. But the schedules' savings go from +1.5% to −0.9%, and with end charges from +0.8% to −3.5%.
With end charges, two areas are also 4.0% and 4.6% smaller, each in one cycle. The stores hold other energies in the two runs by then, and we don't know how much of the gap that explains.

## What is left

The floor of this design is about three periods: the new one, the first, and one for the arrears. Two ideas could go below it, and neither was tried.
The cheapest outputs could level the stores wherever that is free, which is only while the area is off its plan. Or levelling could be a pole with accounts of its own, which adds columns to every summary.
