# Declaring what curves swing by

**This design was undone.** Under so large a tolerance, [an area's rows missed their setpoint's P](bugs/tolerance-curtails-wind.md), and two seeded simulations failed for that, by 0.08 and 0.12 MW.
A refused area is the safer fault. [The patch](alternatives/declare-curves-swing.patch) also has the lower ratings for generous rings, which went with it, and which no test faulted. It can return once the search for outputs takes the nearest that it can make.

## The problem

An area whose plants all follow Q(U) has no free Q, so its exchange moves with the busbar's voltage. It could declare only 1% of its plan, and was refused.
That is the usual rural area: of 24 small random ones with such curves and at most 5 kvar of free Q, 18 were refused.

## The options

| option | verdict |
| --- | --- |
| Raise the largest nudge for every area with curves | Not built. Lenses are widened by shares of it, so areas that need none of it would declare more |
| Allow more in a period as soon as it fails | Not built. It would come before the appeals and the stores' play, which give some areas an exact exchange |
| **One more run, after all others** | Chosen. No summary that could be made before changes |

The limit is what all curves change by if their voltages move by the band's width. Only half of that is needed either way, and the rest is for the proof's own error. No safety rests on it.
A run remembers that it needed this, so the next cycle keeps its periods and doesn't fail first. A restart forgets that.

## What went wrong

- **The usual steps were wasteful.** A nudge started at three times the swing and doubled, which suits 1%. Tolerances were up to 43% of the largest plan. They now start at 1.3 times, and grow by as much.
- **Rings may declare the certificate's error.** Five of 24 with steep curves and a battery with free Q got tolerances of 8 to 40% of their plans. We had that run compare loops first, [under lower ratings](comparison-in-rings.md#lower-ratings).
  One then needed none, and three needed one in fewer periods, but the fifth's went from 0.05 to 0.28 MVA. So it wasn't kept: `alternatives/tolerant-run-compares.patch`. It did show [an older bug](bugs/knee-spoils-recorded-flow.md).

## Who checked it

One model wrote this and the lower ratings, and attacked both with 140 random areas of 5 to 16 buses. Half had steep curves in rings with generous ratings or none, and half had next to no free Q.

| before | areas | now |
| --- | --- | --- |
| Certified | 49 | The same facets |
| Certified | 5 | Rings that are now compared. Three sets are 12 to 100 times as large. Two are still specks, one of them a third smaller, and take two or three times as long |
| Refused | 71 | Certified. Twelve had been too steep, and the rest too rigid |
| Refused | 15 | Refused. Seven have curves that are steeper than is modelled, and three [would be certified with lower ratings](bugs/generous-ring-refused.md) |

`referee safety` found nothing unsafe in 2,016 points of each of the 76. `check` confirmed all but one, which showed the older bug. The first 79 areas ran with the option above that wasn't kept.
Fourteen sample areas, from rural feeders to street grids, kept every facet, in the same time to within the machine's noise.

## What is left

- Capacitors, cables and loads that follow the voltage get no such tolerance. An area with little free Q and a wide band is still refused for those.
- A street grid, or an area with P(U), may declare one for the proof's own error, though its devices could hold the exchange.
