# The coarse summary

## The problem

With a gate five seconds after 300 areas were updated on 32 cores, 57% of them fell back. The coarse
summary was the full one's walk with nine probes, and it cost 0.2 s at 1,750 buses. It repeated the full run's set-up,
and was an eighth of the storm.

A profile showed where the time was not: the checker, the tracer's model and all 96 centres together took 15 ms.
Tracing took three tenths and the proof half, and the proof's cost rises in steps of eight witnesses.

## The shape

Figures are means over eight generated areas and four samples, as a percentage of the full summary's at the time. *Spread* is
the area when every period has an even share of the stores' headroom, and *at once* when one has all of it.
*Import* is how far the spread slice reaches beyond the plan in that direction.

| shape | spread | at once | import |
| --- | --- | --- | --- |
| two adaptive rings of nine probes, as before | 53 | 73 | 93 |
| two fixed rings of four and six (commit "Share a day's set-up between its coarse and full summaries"; generated areas only) | 74 | 63 | |
| one fan round a hub near the plan (generated areas only) | 38 | 43 | 20 |
| four corners and the plan without energy, and two tips with it | 99 | 40 | 101 |

We expected the fan to win, since it has the fewest edges. But its spoke to the import tip runs through
the middle of what curtailment reaches for free, so all of that came to cost energy.

Without energy a region is close to a box, which four corners fill. Turning them by 15 degrees changed
under one point. The old rings spent their probes on one period's furthest reach, which a day can use only
once or twice, so the chosen shape is the better one to schedule on.

| change to the chosen shape | spread | at once | spread export |
| --- | --- | --- | --- |
| none | 99 | 40 | 101 |
| tips at a level of 1/4, not 1/8 | 87 | 48 | 68 |
| without the plan as a witness | 98 | 40 | 91 |
| margins of 0.005 pu and 5%, not 0.002 and 2% | 92 | 37 | 103 |

## Key periods

A witness is stored as positions, so it can be read against another period's ranges. We expected clouds to
break that within an hour. The mean pull was 1%.

| one key period in | 1 | 4 | 6 | 12 |
| --- | --- | --- | --- | --- |
| spread, mean | 100 | 99 | 98 | 97 |
| spread, worst period | 88 | 82 | 78 | 76 |

Twelve leaves three traces a day, and tracing is now a twentieth of the coarse summary. Side by side at 1,750 buses, the old
one took 0.21 to 0.24 s, and this takes 0.06 to 0.07, of which 0.02 is shared with the full run. The prover and the tracer became cheaper at the same time, and account for part of that.

Proving the last summary's witnesses again would save only that, and would need a second path for a cold start. It was not built.

Nor was a prover with periods in its lanes. Eight witnesses at two ends of the band already fill sixteen lanes.

## What got worse

Thin sets need more witnesses than this has. With solar plants alone, a 900-bus area declares a tolerance in 32 night
periods, where the old coarse summary declared none. With no reactive control, its P reach is a tenth of the full summary's towards export,
against 45% before. Both cost several attempts a period, as they did.

[Hubs](thin-sets.md) have since removed most of those tolerances.

## Its share of a storm

On twelve areas of a generated fleet, the coarse summary is 7% of an area's time from new input to verification. The set-up is 2.5%, of which
the anchor is a fifth, and verification 2%. The proof is three fifths of the coarse summary, and most of that is a cost for each bus that fewer witnesses
would not lower. The full run can reuse none of it: its witnesses have other margins, and a proof's tube depends on all of them.

No more reach in one period is free. It is lost to the two tips being points where the full set has sides, and a ninth witness starts a second batch.

## Centres that stall

Two of a set of strained random areas had feasible days that were refused. A centre's limits are soft, and its search had
settled up to 0.8 beyond one, while a search with firm margins found room in every period. Preferring that whenever a centre
was short of slack lost an ordinary peak its proof. So the anchor is first sought as before, and with firm margins only if that fails.

## Weather updates

A period is kept when its loads and ranges are unchanged, and its stores' allowances nearly so. The generator's
updates change every load, so they keep nothing. Borrowing the last forecast's witnesses would lose what a
key period loses, a few points, which a full summary can't spare.

The first test compared one area's update with its cold run, and failed on noise: over 16 areas the
difference averaged nothing, with a spread of 0.07% of a day's area. Judging six areas together then showed a
real loss. Changed periods that lay far apart kept 0.9966 of a cold run's area, because the layout walked to them as if
they were neighbours. It now settles again after a step of over six periods, and they keep 1.0009.
