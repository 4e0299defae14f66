# Starting from the market's plans

## The problem

Every generator was dispatched afresh at its `gencost`. A trial on `case1354_pegase` showed the schedule up to 4.5 GW from a stand-in market's, at 75 generators. So the areas answered flows that would not occur, and no output said so.

## The design

A plan is a kink in a generator's cost. The optimiser already had piecewise costs, but fixed for the day and built with the grid.

| option | verdict |
| --- | --- |
| Build a grid for each `units.csv` | The inputs know an unchanged case by its pointer, and the head start and the carried guards by its digest. A new plan would have lost them all |
| A soft limit for each plan, as areas have | A new kind of term in every step, for what two linear pieces do |
| **Two dormant supplies for every generator,** which a period's bid wakes in place of its own | Chosen. A day with no bids has the same supplies in the same order |

**A plan of 0 is common, and the first design got it wrong.** It took every plan to the nearest limit, which would have started each plant that the market had left off. Lowering the floor to 0 would have run plants under `Pmin`. A plant that is planned off is now out, and one between 0 and `Pmin` is held there and counts as at `Pmin` for its ramp.

## A cost near zero breaks the solve

Its tolerances and its first stages are shares of the cost, and on plan the cost is nothing. So the solve counts a fixed worth for each planned MW, and takes that off at the end.
These are 380 areas on 1,354 buses with ramps, on four busy cores. The calm day has four times the ratings, so that its plans need hardly a move.

| | congested: steps, CPU-s | calm: steps, CPU-s | calm: cost |
| --- | --- | --- | --- |
| No plans | 24, 7.1 | | |
| Plans, with no worth | 45, 13.2 | 70, 24.6, stopped | 35,724, with a bound of −93,441 |
| **Plans, with the worth** | 22, 6.5 | 29, 9.0 | 31,368 |
| The same, starting each output at its plan | 22, 6.8 | 28, 9.1 | 31,368 |

Starting at the plans gained nothing, so it isn't in. The worth was first the price of raising the median planned MW. That is 0 where the wind has most of the plans, which is the failing row above. It is now the median over plants, of those that have a price. The two days then take 22 and 26 steps.

With ramps and every branch's outage, three cycles in a row took 59, 24 and 22 steps with plans, and 51, 23 and 24 without, for 307 and 302 CPU-s. Both first cycles stopped far from their bounds.

Of 24,960 planned outputs on the congested day with ramps, 22,608 ended within 1 kW of their plans, and 123 more within 100 kW. On that first cycle with outages, which stopped at 44% proven, most were 0.1 to 10 MW off. So moves are only as clean as the solve's ending.

## The overloads on plan

One AC power flow a period, as a change from the schedule, costs 0.07 to 0.09 CPU-s a day on 1,354 buses. A check of the contingencies on plan would cost as much as the schedule's own, 14 CPU-s on 2,869 buses, so there is none.

Sharing the imbalance as after a contingency would be wrong where a plant with no plan did the counter-trading: the planned plant would take part of it, and so leave its plan. Plants with no plans now take it first.

## Checked against

`bench/redispatch.py` gives the same day to Ipopt, with the areas held at their setpoints. [The figures](../docs/figures/scheduler.md#redispatch) are within 0.04% on nine grids. A test compares the whole day, areas too, with Clarabel on the linearised grid.
