# Sets that were too cautious

Six bugs said that sets keep less than they could. *Coverage* is the referee's share of the largest convex part, with ample energy. *Area* is the day's mean at full `energy_use`.
Runs are on one thread, in the `dev` profile, on a very busy machine.

## Where coverage fell

One run says little, since lanes settle by chance. So each row is the mean of three tolerances near the default. We chose the commits by first undoing each suspect constant in today's code.

| commit | `city-mesh`: coverage at noon | its area | `simbench-day`: coverage at noon | its area |
| --- | --- | --- | --- | --- |
| 0.3.0 | 0.972 | 915 | 0.980 | 3,196 |
| `956dc655` | 0.971 | 916 | 0.969 | 3,198 |
| `45e71da1`: short streets have no node | 0.964 | 913 | 0.969 | 3,198 |
| `46405f24` | 0.964 | 913 | 0.969 | 3,198 |
| `de0ec9c6`: probes are priced by their time | 0.954 | 904 | 0.945 | 3,185 |
| 0.4.0 | 0.963 | 908 | 0.939 | 3,188 |
| now, over four tolerances | 0.977 | 916 | 0.983 | 3,209 |

We didn't look for the commit behind `simbench-day`'s first 0.011, which left its area as it was.

| change, by itself | gain | kept |
| --- | --- | --- |
| Nodes for short streets | `city-mesh` 0.964 to 0.972 | yes |
| Then half the boundary's tolerance | 0.977 | yes |
| A mend spares full lines | `simbench-day` 0.960 to 0.978 | yes |
| No mends, or no haste at all | 0.980 and 0.983. But without haste weak feeders lose up to 1.7% of their area | no |
| A mend only of small excesses, or of small cost | Nothing. The harmful ones were small, beside a line that was smaller still | no |
| A mend that counts the bend of a rating's circle | The same bits | no |
| More retries, stiffer tethers, or the old gaps, barriers and sections | Nothing beyond the noise | no |

**Wrong guess:** that `simbench-day`'s dent came of local optima. Printing the entry behind each pull showed witnesses 12% over a rating.

## A sharper test of a cell

No entry between two ranks could be positive, so a spoke that rose anywhere above the straight line to the limit pulled its witness by a tenth or more. The verifier's test was exact already, so no format changed.
It is too slow for a search, so the prover [eliminates](../docs/internals/certificate.md#8-pulling) only the positive entries, and only in cells that fail the plain test.

| a187 | area | period 12's coverage | greatest error | its worst share of `outer`, with real stores |
| --- | --- | --- | --- | --- |
| before | 3,452 | 0.851 | 15.3% | 0.59 |
| elimination | 3,573 | 0.891 | 10.4% | 0.53 |
| that, and the changes above | 3,560 | 0.906 | 11.7% | 0.55 |
| and a second proof where the boundary's mean pull is over 0.02: kept | 3,575 | 0.902 | 11.7% | 0.70 |
| the same from 0.007 | 3,594 | 0.897 | 10.6% | 0.70 |

The ranks' shares of the centre's room hardly matter: 0.15 to 0.45 for a spoke moved the area by 0.5%. Starting the second proof from three quarters of each pull was worse than from half.

## Where no tube holds

On a001 of `generate --areas 1 --seed 1 --mix weak-feeders --buses 100`, with its real stores:

| least pulls | area | worst share of `outer` |
| --- | --- | --- |
| the same for all, as before | 6.5 | 0.07 |
| that, with elimination | 7.3 | 0.09 |
| by a witness's voltages' distance from those at no load | 7.1 | 0.10 |
| by their distance from the centre's | 8.7 | 0.18 |
| that, and the second proof: kept | 9.8 | 0.29 |

Eight tries at the widths, for three, gained nothing: the equations stop contracting first.

## The stores' value

`referee value` on `two-peaks`. The last four are the first of `generate --areas 6 --seed 2 --mix weak-feeders --buses 100`. Small changes move `wide-band` by 0.04.

| | that a001 | `wide-band` | `long-lv` | | | | |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 0.006 | 0.30 | 0.16 | 0.66 | 0.26 | 0.06 | 0.76 |
| all but the second proof | 0.014 | 0.33 | 0.14 | 0.69 | 0.29 | 0.06 | 0.78 |
| and 0.003 pu more margin on the rings | 0.005 | 0.22 | 0.12 | 0.71 | 0.31 | 0.04 | 0.78 |
| or 0.01 pu | 0.021 | 0.09 | 0.13 | 0.72 | 0.31 | 0.04 | 0.78 |
| or 0.005 pu more at the poles | 0.012 | 0.33 | 0.14 | 0.69 | 0.29 | 0.06 | 0.78 |
| or fine rings however far the boundary is pulled | 0.023 | 0.33 | 0.14 | 0.69 | 0.29 | 0.06 | 0.78 |

None of the last four rows was kept. **Wrong guess:** that unpulled poles would bring the value. Those of the areas at 0.29 and 0.06 were pulled by at most a quarter in the periods that we printed.

## What it all costs

CPU seconds for a day, with every change here and [that for cables](bugs/cable-area-lanes-stall.md). Each pair but the first ran side by side, once. Equal runs differed by up to half.

| of `generate --areas 380 --seed 1`, unless named | before | after | area |
| --- | --- | --- | --- |
| every tenth area, together | 38 | 35 | −0.07 to +0.5% each |
| weak feeders a187 and a164 | 13.7 and 13.0 | 15.5 and 17.3 | +2.6 and +1.7% |
| street grids a125 and a257 | 8.1 and 9.5 | 10.4 and 9.1 | +0.6 and +0.2% |
| `city-mesh`, with ample energy | 8.7 | 11.5 | +0.9% |
| a lattice with forecast errors | 5.6 | 7.0 | the same |

So a storm's work is about the same, and its slowest areas take up to a third longer. We didn't run a whole storm.
`referee safety --series 12` found nothing on seven areas, a187 among them. `check` confirmed a few periods each of 101, most of them small and strained.
