# A levelling that nobody follows

**The shared periods below were [undone](#why-the-shared-periods-were-undone), and the first row of the first table is the rule again.**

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

## Why the shared periods were undone

The scheduler had changed since `3ab0db88` too, so we put each rule behind a switch in one build. These are `bench/cycles.py --areas 24 --seed 11 --storms 1 --calm 6`, once each.
They give the savings in the last three cycles, in percent against that build with all the old rules.

| | no end charges | end charges | areas' CPU s in the last cycle, with none |
| --- | --- | --- | --- |
| The old rules | 0 | 0 | 5.3 |
| Shared periods | −1.0, −1.1, −3.1 | −1.0, −1.8, −2.6 | 3.4 |
| The same with the ramp | | −1.1, −2.1, −2.7 | |
| The same, using any period that brings 0.3% | −0.8, −0.6, −2.7 | 0.0, −1.1, −1.6 | 4.0 |
| The old levelling, and the other new rules | 0.0, 0.1, −0.8 | 2.8, 3.5, 3.2 | 4.8 |
| **The old rules for levelling and keeping, and a debt unless it is dear** | 0.0, 0.0, −0.7 | 0.2, 1.6, 0.5 | 4.5 |

The levelling was the cause, and a finer threshold didn't mend it. We did not isolate whether the later periods or their 90% of power cost more. Later periods had also been kept down to 75% of a fresh proof's energy.
That saved only 0.1 period a cycle, so it went too. [The shared periods are kept as a patch.](alternatives/levelling-shared-periods.patch)

Seed 23 was unseen, and ran once in each form. Against `3ab0db88` itself, over the storm and six calm cycles:

| | savings | the summed area | the worst area, in any cycle |
| --- | --- | --- | --- |
| No end charges | 0.0 to +0.4% | −0.1 to 0.0% | −0.5% |
| End charges | −0.3 to +0.5% | 0.0 to +0.1% | −2.4% |

On seed 11 against `3ab0db88`, one cycle's savings with end charges are still 0.7% lower, and one area is 4% smaller in single cycles. Both are of the size of the noise below.

With no end charges the last row of the switches' table has its first row's rules, so its −0.7 is the measure's own noise: runs part once a store reaches a limit. The measure has two more flaws.

- **It judges every eighth period, the first among them.** When a schedule has run a store to its limit, the first period's set can halve. That shows as a loss of 4 to 5%, also between two runs with the same rules, while the mean of all 96 periods moves by 0.5%.
- **Savings are those still to come.** Over ten cycles the run with shared periods paid 350 less for its followed periods, and imported 9 MWh less. By our estimate, with stored energy at 50 a MWh, the two runs then stood level.
  So the shared periods may cost a real day far less than the table says. We could not show that to within 0.5%, and quality comes first.

## What is left

The cheapest outputs could level the stores wherever that is free, which is only while the area is off its plan. Or levelling could be a pole with accounts of its own, which adds columns to every summary.
Neither was tried. A benchmark that adds up what a whole day's followed periods cost would settle whether the shared periods can come back.
