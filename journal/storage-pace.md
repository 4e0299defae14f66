# The pace of the poles

## The problem

`referee rolling --days two-peaks` kept 0.14 on `simbench-day` and 0.39 on `mixed-stores`, which are not weak networks.
We suspected the closed loop. Printing each cycle beside the trader's showed that the loop mostly
does what its first summary planned. A repeating day just has no opening charge to sell, so a slow
pole costs a much larger share. The causes were these.

| cause | how it showed |
| --- | --- |
| A class was slowed by a mean of its stores' cuts that leant to the worst. | On `simbench-day` one small battery held the long class at 0.40 in every charging period. |
| The tracer clamped a pull's target to the store's range, which undid the offset meant to outweigh the goal's price. | Unconstrained batteries had a usual share of 0.85. Moving the target changed nothing. |
| Usual shares were cut round after round, and never given back. | They summed to 30 MW where the network carried 37 to 42. |
| Levelling did a sixteenth of what was left, and `summarize` starts afresh each cycle. | `mixed-stores` was still levelling after 35 cycles. It now ends in 16. |
| No block was longer than six hours. | Batteries of eight hours got patterns of a quarter of their energy. |

## A cheap measure

One summary of level stores, with each stock balance made cyclic and the room chain replaced by the class's span, takes
a second. It was within 0.05 of `rolling` on two peaks. It flatters the solar dip by up to 0.09, since it
may waste energy at negative prices, and it can't judge weak networks, where `energy_use` does the work. Both shapes are pooled here.

| change | simbench-day | mixed-stores | rural |
| --- | --- | --- | --- |
| none | 0.46 | 0.53 | 0.895 |
| each pole at the best of twelve paces | 0.59 | 0.56 | 0.90 |
| usual shares from one trace, the least of each store's | 0.65 | 0.64 | 0.91 |
| short batteries give way first; facets move in by a share of the ground's width | 0.68 | 0.67 | 0.91 |
| four tries by bisection in place of twelve | 0.68 | 0.66 | 0.91 |
| a block of nine hours, and a third class for 1.5% | 0.70 | 0.68 | 0.91 |

The pole that curtails beside the two longer classes gained 4 points of `mixed-stores`' one-day solar dip. Having it *instead* of the
usual one lost 7 on `rural`. Keys in every fourth period cost nothing, and in every sixth half a point.

## What failed

- **No margin above the floors.** Blends only break ceilings, but moving the margin there gained nothing.
- **Booking the room at the slope of release in some periods.** At idle any slope from η to 1/η is a tangent. Choosing the morning and evening
  by the clock gained a point of `value`, but only because the referee's prices peak then. Choosing by net load gained nothing.
- **Facets that move in by 40% of a sag.** It gained one point of `value`, and trebled `error_mva`. So a pole's capped weight is not the main loss.
- **Poles that outrun a store while it is levelled.** The room that it fails to free is lost for the day.
- **Other durations for the chargers' class.** Within half a point.
- **A margin 40% wider.** `long-lv` fell from 0.55 to 0.09, since one bus could never have it and every pole fell to its slowest try.
  The margin now gives way, and that case keeps 0.55. No small network that we wrote shows this.
- **Counting on the poles from the first period.** A store that leaves its limit at full power leaves them no pace, and one full class then
  blocked all `energy_use`: `simbench-day`'s error was 35% in period 1. Waiting two periods gives 16%. It was 11% while levelling was slow.

## Weak networks

`referee value --ac --days two-peaks` shows what an AC optimum keeps of the trader's savings: 0.90 on `mixed-stores`, 0.75 on
`long-lv` and 0.35 on `weak-feeders`. So 0.70 is out of anyone's reach on the last.

On `wide-band` at night, a blend of the fast charging pole with a far corner of the rim raises a squared voltage by 0.19, where the pole has 0.055
of room and the centre 0.084. That is the network, not slack in the proof. Halving the pace, a dispatch for each end of the
band and a wider margin all lost value. Poles need cells of their own, each with only nearby witnesses: rings at several paces, joined in
three dimensions. That would about treble an area's time, and was not built.

Its value also rests on the inner rings. When their witnesses were placed by their inner ends, as the rim's are, it fell
from 0.40 to 0.09, and coverage showed nothing. So run `referee value` on a wide band after any change to the layout.
