# The certificate

## The problem

A summary must be proved under the full AC equations, and must still keep 98% of the true region.
Feasible witnesses prove nothing about their blends. The whole budget for a 10 s cycle is about 0.9
CPU-seconds an area, and we gave the proof 0.25 of that.

We started from a prototype's design: a quadratic trial state between witnesses, and a contraction
that puts the true solution in a tube round it. Deriving it again found no error. We changed these parts.

| the prototype | now | why |
| --- | --- | --- |
| move failing witnesses, run their flows again, prove again | the pull comes from the quadratic bounds, in the same pass | it can fail only at the centre, and there is no repair loop |
| the largest row sum of MD below 1 | weights from a series, then a least pull | needs only the spectral radius below 1, and still proves something beyond that |
| a term for the band in the upper limits | none | the test is convex in the interface voltage |
| maxima over all edges in the quartic term and the floor's test | local inequalities | edges are then independent, so they can go 16 at a time |
| `f64`, rounding ignored | `f32`, rounding in the tube | the error of a sweep is at most εM, which the tube already computes |

## Who pays for a long edge

Blends on the high-voltage side really do bulge over the limit, by about |Δv|²/8, and the tube grows
with the cube of an edge's length. The poles' edges cross the whole region.

| design | share of the true region at noon, with ample energy: tiny, rural, meshed |
| --- | --- |
| a failing edge pulls both its ends, and answers for every vertex of its faces | 0.74, 0.91, 0.85 |
| the same with no tube at all, which is unsound | 0.89, 0.97, 0.93 |
| ranks: only the higher end is pulled, and lower edges ignore higher vertices | 0.83, 0.98, 0.91 |

The rest came from better witnesses. The rim's mean pull is now 0.1 to 0.2%, and the inner rings' 0.4 to 1%.

We guessed that only the rim's edges needed to be tight. That was wrong: the facets that slope with
energy use rest on the inner edges. All rows below have the same witnesses' method, on one generated
area of 2,095 buses with its real stores. Figures are mean areas in MVA².

| design | whole reach | with no energy use | summary, s, on a busy machine |
| --- | --- | --- | --- |
| every edge bounded at its neighbours, the centre among them | 2,326 | 323 | 4.6 |
| only the rim and its spokes so, the rest over a box (commit "Bound all but the rim's edges by the range of all witnesses") | 2,212 | 274 | 2.8 |
| **the centre ranked above the faces, and only the poles' edges over a box** | 2,371 | 336 | 3.6 |

Smaller trials:

- One more round of r = M(f + Dr) gains 0.1 to 0.4% of the reach and 1% of the slices, for about 2% of the time. Kept.
- Carrying the largest bend of all lower edges, not that at the vertex, saves 10 to 30% of the main
  loop and loses 1.1% of the reach, and 5% on tiny at noon. Coverage wins. The patch is
  `alternatives/certificate-shared-carry.patch`, against commit "Work through near and far edges in strips".
- The rim's spokes over a box: tiny falls from 0.97 to 0.83 at noon. The inner spokes over a box
  lose about 0.5% of the slices, and more in the worst periods. We took that once the storm proved too slow.
- Poles are still pulled by 34 to 46% on two generated areas, and by 2 to 14% on two samples. With no
  tube they would hardly be pulled, and with 0.6 of it by 11 to 26%. Most of that tube is probably
  error in the voltage's angle, which harms no limit. A tube that told angle from magnitude is the next thing to try.

## Speed

Sweeps want one case in each lane, and everything else wants one bus in each lane, so that an edge
can read any two witnesses without a gather. Tiles of 16 by 16 go between the two, in four shuffles a vector.

We estimated 200 operations for an edge and a block of buses. Counting the finished code gave about
900, half of them in the maxima over neighbours. The witnesses also take more memory than a core's cache.

- Working through strips of 8 blocks made no difference that we could measure on the busy machine.
- Proving a spoke right after its vertex's other edges saved about 18% of the main loop.
- Watching only the currents that can reach their limit in the period, and one end of a branch where
  that implies the other, leaves 11 to 29 currents for each 100 buses.

The goal of 0.25 s is missed: see `docs/certificate.md`. The cost is in step with edges times buses, so
the next gain is fewer witnesses, or merging buses before the proof.

## Forecast error

We built two meanings for solar error. Both treat a load's error as a disc. The figures are the share
of the region that is left, on rural, meshed and a generated area.

| load, solar | a disc for solar too (commit "Tell the tracer what the proof sets aside for forecast error") | **firm power** |
| --- | --- | --- |
| 0.02, 0.05 | 93%, 91%, 88% | 98%, 98%, 97% |
| 0.05, 0.10 | 86%, 82%, 75% | 96%, 96%, 91% |
| 0.10, 0.20 | no summary, 63%, no summary | 92%, 93%, 83% |

The disc charges a cloud against the upper voltage limit, which a cloud relieves, and charges it even
when the plant is curtailed. It also lets the exchange move by the whole shortfall. Firm power keeps
the exchange, but always gives up that share of the solar energy. A one-sided, signed bound would avoid
both costs. We didn't build it.

## Do the tests have teeth?

Halving the near edges' tube makes three of the four sampling tests fail. So does removing the far edges' tube.

## Where it is weak

On a generated area with five times its usual devices and the same lines, the largest row sum of MD
is 0.95, and the tube is 3.6 times the mismatch's own response. The rim is pulled by 10 to 30%. D takes
each bus's largest power over all witnesses, which no one witness reaches. A D for each edge should help.
