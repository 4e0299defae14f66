# How much room the errors really need

**The problem.** Room for errors made a generated day 11% dearer on 0.6.0, and a load error that all areas share added to that. A model tester blamed a `miss` twice too large in Q, and one disc that turned that into room for P.
The aim was a `miss` within 1.3 times the true one, and a day no dearer than on 0.6.0.

## What each part costs and wins

This is `generate --areas 380 --seed 70207`, through the `replay` example, one run each. The areas save about 0.29 million in all of them.

| room | the day's cost | |
| --- | --- | --- |
| None | 15,123,292 | |
| Independent loads, as on 0.6.0 | 16,784,403 | |
| A shared load error | 17,669,059 | 882,000 dearer |
| With a box in place of the disc | 17,666,602 | wins 2,500 |
| With the sharper `miss` alone | 17,560,175 | wins 109,000 |
| **With both, as now** | **17,558,872** | 16% over none |
| With both, and independent loads | 16,683,410 | |
| If every `miss` were the stated errors and 5% for losses, which is about the truth | 17,238,878 | not built |
| If it were the stated errors alone, with no tenth added | 16,887,316 | unsafe |

**So no safe room makes this day as cheap as on 0.6.0.** Even the bare errors, once they are shared, cost more than that did.

**Our wrong guess was the disc.** On this grid generators hold the voltage beside the areas, so their Q reaches hardly any line. With every `miss` in Q cut to the loads' part, the cost didn't move by 1.
Weighted by their prices, the binding lines kept 3.27 million of room where the audit's worst corners need 3.00. That is just the tenth, which stays: an area on fallback counts on it for its band.

## A box, in the solve

It matters where areas' Q does cross full lines: a line of 100 MVA that feeds a miss of 10 Mvar now carries 99.7 at its worst, where it carried 89.7.

| option | verdict |
| --- | --- |
| A disc that touches the box where the flow is foreseen | Unsafe once the flow turns. Not built |
| An ellipse | Always safe, but keeps 2.6 times the miss on a line that carries only Q. Not built |
| **The box itself, with its kinks rounded off** | Always safe, and needs no foresight. Steps take a curvature that is never under the true one, since Newton's own would go round in circles at the kink |

The day above takes 21 steps either way. All of the audit's seeded days hold, and 210 more with other ratings after a trip, a DC line and trips of several elements.

## A sharper `miss`

The drift gave every node the greatest change of voltage anywhere, and took a lateral's change of loss in any direction. Two more sweeps now use each node's own, and a loss along its branch's impedance. Only `miss` uses them, so no set changes.
They cost time: eight areas took 9.6, 11.2 and 10.4 CPU-s, against 9.3, 9.9 and 9.8 before, by turns on a busy machine in the dev profile.

These are sums of `miss` over sums of the worst that power flows show, at the edges of the set and of the errors, for 32 periods of an area of 600 buses. The test is `crates/summariser/tests/summaries/misses.rs`.

| kind | P under | P over | Q, the worse way |
| --- | --- | --- | --- |
| Radial | 1.23 → 1.18 | 1.08 → 1.06 | 1.69 → 1.51 |
| Rings | 1.31 → 1.24 | 1.11 → 1.08 | 1.88 → 1.66 |
| Congested | 1.27 → 1.22 | 1.08 → 1.07 | 1.74 → 1.55 |
| Wide band | 1.30 → 1.25 | 1.11 → 1.09 | 1.64 → 1.49 |
| Long mains | 2.10 → 1.89 | 1.55 → 1.46 | 2.53 → 2.09 |
| Weak feeders | 5.72 → 4.61 | 2.30 → 2.01 | 4.97 → 3.84 |
| City mesh | 5.62 → 2.95 | 3.38 → 2.01 | 6.10 → 3.52 |

A second area with rings had 1.51 for P under before, and wasn't measured after. [Q misses the aim](bugs/miss-overstates-q.md).

**A perfectly tight box would be unsafe.** The scheduler takes a miss as the loads' disc round a box of the rest. Losses turn that disc a little, so it sticks out at the diagonals unless Q's bound has their whole slope. The test and `check` both judge that shape.

Untried: a shortfall can't lower the import unless some bus's marginal loss is over 100%. A bound on that would win about half of the 320,000 that is left.
