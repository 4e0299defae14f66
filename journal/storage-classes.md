# Classes of store

## The problem

Run cycle after cycle, a summary kept 0.69 of the batteries' trading value on `tiny` and 0.48 on `rural`. The pattern was each
battery's room, so it shrank as they charged. Plans that fill or empty a battery left it no headroom. And every
proof depended on what the stores held. [Linking the periods](energy.md) has the design that this replaced.

## What each change gained

`referee value`, on tiny, rural, and the plain and the radial generated areas of `docs/figures/storage.md`.

| change | value |
| --- | --- |
| the first release | 0.70, 0.74, 0.75, 0.62 |
| two classes of battery over their whole capacity, two of chargers, an idle anchor and six poles | 0.80, 0.77, 0.79, 0.75 |
| poles slowed by the cuts of a free trace, and patterns from the power that the network carries | 0.83, 0.83, 0.78, 0.75 |
| facets that move in by 6% of a sag | 0.83, 0.84, 0.79, 0.77 |
| levelling at a quarter of the power, chargers booked only what they can move, a finer lattice | 0.84, 0.86, 0.83, 0.78 |
| a top level that ignores the last 3% of the stores' power | 0.84, 0.86, 0.84, 0.80 |
| levelling to 0.4%, not 1% | 0.84, 0.87, 0.85, 0.80 |

A third class of battery took `simbench-day`'s `of_ceiling` from 0.73 to 0.87. Where it displaced a class of chargers it lost three points.

## Designs

The figures page has value, time, size and the solve for one to four classes. One class is
`alternatives/storage-one-class.patch`: it saves a seventh of an area's time and half of the solve, and loses 9 to 14 points.
The solve grows about with the cube of the classes, so the second class of chargers is the first thing to drop: 1.5 points for a quarter of it.

We expected a pole's capped weight to matter most, and designed poles with a second vertex in Q, each joined to half of the sheet.
A linear model with no network gave a cap of 0.9 only one to three points over 0.75, and so did lifting the real facets. Those poles
would have needed equal pulls and a witness more each, so they were not built. Sags are squares, so letting a facet move in a little buys much
of the same. Twice that gained 0.1 to 0.5 points more, but took `tiny`'s reach with real stores to 0.92.

The same model showed that a pole which curtails is worth up to three points, through negative prices. On the real program it is 0.6 to 4.

## What failed

- **Two rings.** We hoped that poles would replace both inner rings. Edges from the ground to the rim sag too much: value fell by 5 to 14 points. A fourth ring gained up to two, before the top level was lowered.
- **Slowing a pole by its slack.** A lane that gives up reports too little, and `rural` charged at 30% where 65% was possible.
- **Levelling at full power.** One store then stops the whole class for the first hour, which on generated days is a price peak.
- **Levelling at full device power near a limit.** The network refused it, and `mixed-stores`' worst error rose from 13% to 39%.
- **A margin from the blends' rise in voltage.** It is the same on `mixed-stores`, which wants a small margin, and `rural`, which wants a large one. The room under the ceiling tells them apart.
- **Fewer inner witnesses.** A tolerance 2.5 times as wide saved three, and cost `tiny` 1.2 points.

Tracing poles in every third period, and not again after a slight slowing, cost under 0.3 points and cut their time by over half.

## What is left

[The pace of the poles](storage-pace.md) replaced the slowing by cuts. [Weak poles](weak-poles.md) has what we tried on weak networks.

The referee once gave no verdict on `mixed-stores`, when its simplex left the set by over 1e-7. Twelve more draws stayed under 1e-8, and a coarser lattice was no better.

## Two faults

With an end charge equal to the charge, a schedule failed by 1 kW in the last period. The scheduler used the tolerance of 1e-6 in every period, and the
store paid it all at the end. A reserve in the links can't help where there is no headroom, so `dispatch` spreads the deficit instead. That retry then
searched all 96 periods of a hopeless day, and now stops at the first that misses.

An end charge and a forecast error were refused together because the tracer's estimate of the room for the error was too low at one current limit. The prover now judges tight centres.

## Plants

Holding plants at firm power lost the stated error every day. The proof now has the shortfall as a one-sided term, and a stated 10% adds under 0.2 points of curtailment.
The price is that the exchange is no longer promised under a cloud.
