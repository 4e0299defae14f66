# Periods finish apart

## The problem

Ramps join the periods, so on a national grid every step was one of the whole day, however few periods needed it. Traces showed where that went.

- Settling took 6 to 15 joined steps, though half of the periods took full ones from the first.
- One check found surprises in 3 of 24 periods. That cost 17 more steps and a second whole check.
- On 9,241 buses the gap closed at step 55, and the solve stopped at 95 with 97% proven. In every step some period had a large gradient, which the bound must pay for.
- With no time left, the periods were solved with [no regard to ramps](bugs/hurried-schedule-passes-ramps.md).

[The manual](../docs/internals/optimiser.md#large-grids) has the design, and [the figures](earlier-figures.md#national-grids) the result.
The machine at hand was too busy for timing, so these are counts, mostly on 12 to 32 periods. Rounding alone moves one by two or three.

## What was kept

| change | its own gain |
| --- | --- |
| Settle each period in its corridors | On 1,354 buses, 1.5 CPU-s against 6 to 8. A period takes four steps on average |
| Mend a surprise in the corridors, and check only that period again | Not measured alone. With the rest, 24 congested periods of 2,869 buses went from 38 steps to 21 |
| Polish each period for the bound, and wait less for gradients | 12 periods of 9,241 buses: 36 steps, from 42 or more. That bound was [faulty](bugs/polishing-overstates-bound.md), so counts taken with it may be too low |
| Guards give 10⁻⁴ MW more for each unit of price | The same: 30 steps, from 37. Their weight had been 10¹² times the losses' curvature, by estimate, and rounding called for damping of hundreds |
| Take the bound before settling | A weak one costs a quarter of what a failed proof did |
| Laggards aim at half of their mean product at most, with no relief after a short step | 2,869 buses: up to 2 steps of 24. At 0.35 that grid gained most, but 1,354 buses took 3 more |
| Review the last cycle's guards at 2% of the cost, not 0.1% | 1 to 3 steps of 22. The first review broke guards in 17 of 32 periods, which is cheap while the barrier is high |
| Reopen the barrier less for broken guards | About one step |
| Factor, aim and steer in one pass | One pass less over the iterate and the factor. Not timed alone |
| Start the grid at the areas' centres, not their plans | One step of 23, which is within rounding |

## What lost

| tried | result |
| --- | --- |
| Let guards, which cut two thirds of the short steps, be clipped instead (`alternatives/national-guards-clipped.patch`) | 34 steps against 25. Clipping all limits: 35. Only multipliers: 25 |
| Repeat the corrector | No end |
| A predictor that aims at the barrier | 17 to 24 against 19 |
| Add a guard's jump to its slack when it is fitted again | 20 to 22 against 19 |
| Damp every period near the end, or throughout | We took the gradients for wandering that damping would stop. 25 steps against 20, and on 9,241 buses no proof in 70 |
| A higher barrier on the grid's side | No fewer steps |
| With slight savings, join the grid further before the areas come in, to 3% of the cost | On 32 periods it gained a step. **On the whole day it jammed:** 54 steps and 10.7 s. At the earlier 15% it took over 35, and with no such rule 25, so the rule is gone |

## Parts of a day mislead

Nearly all of the tuning was on 12 to 32 periods, and whole days gained far less. The congested one takes 51 to 57 steps, where 24 of its periods take 21, and 9,241 buses take 70 against 30.
Their time goes on the first two thirds of the solve, and finishing apart doesn't touch that. The bolder aim for laggards was not compared on those two whole days.

## Roofline

On 9,241 buses a period's whole check takes 1.4 to 2.5 CPU-s on a busy Zen 5 core, and each of its 30 steps 0.05. With its start and its settling a day of 30 steps would be about 400 CPU-s, or 13 s on 32 such cores if memory kept up. It takes 65 s.
Memory [doesn't](national.md#roofline), so besides fewer steps, fewer bytes are what is left: directions in single precision, and no slacks for balances that are far from their penalty.
