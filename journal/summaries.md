# From witnesses to a summary

Coverage below is the referee's, for the worst of four periods with ample energy.

## A sheet, not a solid

Only the least energy use is ever dispatched, so a surface over (P, Q) with a level at each corner is
enough. It has about half the edges of a solid in (P, Q, z). The winding argument needs no inside
point, and no test of the triangles beyond their combinatorial boundary.

## Joining the witnesses

| triangles | tiny | rural | meshed | urban |
| --- | --- | --- | --- | --- |
| lower hull of all witnesses, two rings (commit "Summarise, check and dispatch an area") | 0.66 | 0.88 | 0.80 | 0.96 |
| the same, bent outwards, poles with more slack | 0.68 | 0.97 | 0.88 | 0.97 |
| bands between four rings, edges priced by length | 0.80 | 0.98 | 0.96 | 0.97 |
| as now | 0.99 | 0.99 | 0.99 | 0.97 |

The hull is the best surface for flat blends, and we expected it to win. But it drops points on flat
and hollow sides, and fans slivers along them. Blends sag by the square of an edge's length, in the
exchange on the side of most Q and in voltage on the other, and one deep edge moves its whole wall.
The last row also has the tracer's and the prover's improvements: ends that agree, a centre with more
slack, and pulls that spare the rim.

## Placing the probes

- Even directions waste probes on corners. Each probe turns towards its neighbours' chord, and a
  tether to that chord's middle keeps it from sliding along a flat side.
- Inner rings share the probes of lower ones where the network binds first, which saved about 15 of 64.
  Letting the outermost ring share too lost one point, and loosened the outer bound threefold.
- Margins of 0.00005 pu and 0.05% on the outermost ring gained half a point over 0.0002 and 0.2%.
- One dispatch for both ends of the band lost 0.3 to 1.7 points on the outermost ring, so only the
  inner rings use it.
- Adding probes wherever the proof found a dent ran away to 66 on one ring. Short sides are now exempt.
- Halving the inner rings' tolerance added 7 witnesses and 1 to 4 points to the slices. The rest of
  their loss lies between levels, so 0.95 would need more rings as well. We kept the time.
- A fifth ring, at half the lowest level, gained about two points on the lowest slices for an eighth
  of the time. It went when the fleet's cycle proved to be the larger gap.
- Ending the outermost ring's slow lanes early cost up to 0.7 points, so only inner lanes do that.

## Charging cells to faces

An inner corner that the proof pulls far in lies above the hull, and pushed the face beside it through
the rim: up to 22% of the diameter on large areas. Its triangle's own plane is now a candidate, and a
cut at the rim counts four times. Weighting the lowest ring as well lowered `of_ceiling` by 0.03 on
one area and raised it by 0.05 on another, so that is only a second try for thin periods.

## What is left on urban

On the side of most Q the optimum makes losses large, and each feeder does that by either importing
or exporting all it can. Between two neighbours one feeder changes over, and any continuous path
passes through its zero flow. That dents the wall by about 0.6 Mvar however near they are. Restarting
a dented probe from its neighbour gained about a point. Restarting the whole side from one corner
gained nothing more. Overlapping sheets, one for each choice, would remove it.

A later look found that the rim is not the main loss: the wall lay up to 0.5 Mvar inside it, because
sagging triangles behind the rim were charged to the wall. Counting a triangle's cut of a wall 100
times, not 3, raised urban from 0.969 to 0.982, left the other three samples level, and added up to
2% more facets. It is in: all 20 generated areas keep 0.98 with it. The worst `error_mva` with real stores rose by 10% on urban and 4% on
meshed, and on urban's one-thread summary the referee ran for nine minutes with no verdict, for a
cause we had no time to find. Extra faces that lean about the rim gained nothing more.

## Thin sets

A ring that is only a curve has no order by angle, and a wrong order made a few ordinary evenings
look thin; they then lost 10 to 80% of their area to the fallback. The lowest ring is now ordered by
direction, keeps its directions spread, and is joined to the next at its tip. Making each edge of the
rim take a wall that faces its own way fixed thin sets but broke wide ones: one short edge that ran
backwards pulled the opposite wall across the set. It is now the second try. A period that keeps clearly less than those before it is also traced a second time.

The fallback first shrank the set twelvefold before it raised the tolerance. It now doubles the
tolerance first.

## The size of the evidence

For one period of a 1,781-bus area, in kB after zstd:

| layout | 8 bits | 7 bits | 6 bits |
| --- | --- | --- | --- |
| witness by witness, as differences | 112 | | 85 |
| device by device | 76 | 58 | 44 |

Six bits cost two points of coverage on the SimBench samples, whose low-voltage feeders have few and
large devices. Positions have eight bits, and eleven for the largest devices.

## Scaling for other people's solvers

With unit normals, the referee's warm-started simplex returned points up to 5e-6 outside a facet in 4
of 24 runs, and then gave no verdict. The state columns were not the cause: prefix sums did the same.
The error grows with a row's size, so facets are divided by up to 128, which brings their largest
coefficient near 1. Dividing by 64 still left 2 of 24 just over the referee's 1e-7.

After that the bound on `charge` failed instead, on `meshed`. The two chains weighed the poles alike up
to rounding, which makes nearly singular bases. Coarser weights gained about a digit, and the bound is
scaled by a quarter. Then 58 runs in a row gave a verdict. It is rarer now, and may not be gone.

## A failure that did not come back

In one longer run of the random-area test, during development, seed 528 gave a device's active power
outside its exact range, by an amount that the test didn't print. After the later fixes, seeds 500 to
1,499 pass, and so do seeds 515 to 544 at every length from 1 to 8 periods. The cause was not found.
The test now prints the device and the figures.
