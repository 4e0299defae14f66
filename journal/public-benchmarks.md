# Judging sets on public grids

## The problem

Every figure of the main job came from our own generator, and the referee gave no verdict on an area with a curve. So nothing measured what happens on public grids with Q(U): sets shrank to a fifth, and feasible areas were refused.
[The methods](../docs/figures/public-grids.md) are in the docs.

## One model of the true region

A prototype had its own Ipopt model in branch flows, for trees whose Q(U) curves share four knees. The other option was to add curves to the referee's model, in rectangular voltages.

| at noon, 600 buses, twelve supports | branch flows, MVA² | the referee, MVA² | the referee's CPU s |
| --- | --- | --- | --- |
| `rural-2`, Q(U) | 376.6 | 376.0 | 18 |
| `comm-2`, Q(U) | 756.8 | 753.2 | 10 |
| `rural-2`, Q(P) | 412.5 | 415.1 | 22 |
| `comm-2`, Q(P) | 830.0 | 833.6 | 17 |

Branch flows took 4 s on the first row. The referee's model won all the same, since regions are traced once, and it takes loops and any curve.
Over all 36 cases of 600 buses, the two agree within 0.7% in the range of P. Their areas agree within 1% in 31 cases, and the referee's is 0.97 to 1.07 of the other's in the rest.

- Twelve evenly spread directions found 350.6 MVA² on the first row. Splitting the chord that may hide most finds 376.0 with as many solves.
- With hundreds of Q(P) knees, Ipopt doesn't settle in the direction of most Q. Dropping those solves left 582 MVA² on the last row. So a rough region takes a point that keeps every limit, settled or not.

## The worst error under curves

A plant's worst shortfall may lie at a knee of Q(P) inside its range, and Q(U) turns the worst direction of a load's error. Tests with closed forms fail if either is left out.

A wrong guess was that raising the ceiling by 0.005 pu plants an unsafe set. On two buses with a curve and errors, `3ab0db88`'s sets stayed further than that from the ceiling, so they were still safe. The test raises it by 0.02.

## Feasible areas for the fleet

An optimisation for each of 448 periods would take minutes for one area. Batches of power flows, round one to three fixed shares of the plants' power, take about 5 s, making the area included.
They must also show one exchange at both ends of the band, because Q(U) and cables' charging make the ends differ. None of the first 100 areas of seed 1 had to be drawn again.
The ends may miss it by 0.2% of the day's largest exchange. With 0.005%, `a097` of that seed is not shown feasible in 60 periods, so such an area may need a `tolerance_mva`.
