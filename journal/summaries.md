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

## Choosing the facets

The first candidates were the faces of the corners' convex hull. Generated areas of real size then
kept 0.979 to 0.985. Splitting the loss by side showed the cause: at a sharp corner a different end
of the band counts on either side, and a hull has one point for both. The wall beside it cut up to
0.6 points too much. On congested areas a hull face also had to move in so far that staying on plan
cost energy.

| candidates, over 20 areas | coverage, points | slice at 1/16 | savings | facets |
| --- | --- | --- | --- | --- |
| the hull's faces (commit "Give the rim's probes batches of their own, and publish fewer facets") | 0 | +0.4% | 0 | 60 |
| those, and each cell's own plane | +0.16 | +0.5% | +1% | 59 |
| own planes alone, as now | +0.16 | +1.3% | +12%, and +177% on one area | 59 |

The gains are against commit "Time the storm on the last commit". The hull's
code went. A wall that several edges share is then turned to suit them, which gave urban 0.25 points.

Every edge of the rim had a wall and, beside it, a floor with almost the same normal. With
z + y + x ≤ 1 a floor implies a wall, so the two merge. That took 74 facets a period to 57 and changed
no figure by more than 0.2%. Doubling what a facet must be worth saved only one or two more, since
the rest are needed for the reach.

Where the rim is at all of the energy use, nothing wins back a floor's cut of it. Counting that cut
ten times, not three, removed dips of 1% in single periods for 0.3% of the slices.

## Fewer witnesses: what failed

The aim was far fewer than 56 witnesses a period. Each way of getting there cost quality.

| change | witnesses | what it cost |
| --- | --- | --- |
| one batch of 16 for all inner rings | 52 | 3.7% of the slice at 1/4, and 12% at 1/32 in one period of `tiny` |
| three rings | 52 | 10% of that slice, and 15% of a one-hour block |
| a tolerance of 0.012 on the rim | 53 | 0.2 points of coverage, with 0.3 to spare |
| never over 32 probes on the rim | 58 | 0.976 in a congested period |
| a tolerance that follows what each period keeps | 53 | nothing, and it gained nothing |
| a margin on rim probes that the proof pulls | | 0.05 points |

So the count stayed, and the time went elsewhere. Rim and inner probes got batches of their own,
which took the tracer from 2.9 batches with a follower to 2.4. Witnesses are encoded as they are
traced, a sheet keeps its edges beside its cells, and the facets' costs are tabled once.

Two changes to the inner rings were free. Bands priced their edges' length at 0.03, and a triangle that
was not convex then set a floor for its whole side: 0.006 added 3% to the low slices. And a pulled inner probe
now leaves more margin, which added 1%, where one larger margin for all had cost 6%.

## The work round the kernels

A call-graph profile of a weather update gave 35% to the prover, 28% to the tracer, 6% to the outer
bound and 31% to all else. The aim was to halve that last part, and it fell by 28%. No one
piece of it was over 3%. Variants ran on one core at once, since otherwise the machine's noise was 30%.

| change | what it saved |
| --- | --- |
| a `Stage` holds a period's figures and ranges; drafts share witnesses; one table of heights for all facets | 3% |
| frames share their lists; hints are chosen before their prices are read; weights are found only if needed | 2 to 3%, and about 4 MB |
| inner probes fill the rim's last batch, so a period has four batches, not 4.4 | 2% |
| the layout adapts in every second period | 2% |
| a rim probe that the proof pulls leaves more margin, which saves retries and probes | 3 to 4% |
| facets in order of direction | 4% of a summary's bytes |

That margin had once been rejected for costing 0.05 points. The cost came from a walk's first period, whose
lanes are still settling, so it now starts after that.

| not kept | time | what it cost |
| --- | --- | --- |
| carrying the inner rings over every other period as positions (`alternatives/summaries-carry-inner.patch`) | −3% | 1.5% of the slices on average, all in those periods |
| a dearer third batch on the rim | −3% | 0.1 points of coverage, and 0.2 on the worst areas |
| dropping probes sooner | −9% | 0.1 points, and up to 2% of the slices |
| adapting in every third period | −1% more | 0.2% of the slices, and 2% on `error_mva` |

Three ideas fell to a count. Few periods are traced twice: 0 to 6% on twelve areas. One dispatch can't serve both ends of
the band on the rim, since 85% of its probes have a voltage limit that binds. And the poles can't ride
in idle lanes, since in congested areas up to half of the charging ones need a second, slower try.
No witness outlives a weather update that moves every profile by several percent.

What is left is flat: packing and writing evidence is 5%, the allocator 5%, facets 4% and encoding 2%.

## The tip of an inner ring

A one-hour block on `tiny` kept 0.99 or 0.96 of its optimum, by chance, depending on whether a probe
stood where the ring exports most. One probe a ring is now pinned to that direction. With seven numbers of threads
the block went from 0.966–0.999 of the best run's to 0.996–1.000, for 0.2% of the slices. With a tether it
slid along the side, and gained less. Congested noons still have single hours that lose 10% or more, where a
triangle from the first ring to the rim sets the floor for its whole side.

## Updates against cold runs

The test of updates first held each area to a mean loss of 0.1% against a cold run. It now holds six
areas together to that. We tried to make each area meet it, and failed. Over 120 updates the mean difference
is within 0.02% of nothing, but its spread is 0.04 to 0.08%, and 2 to 4% of areas are past the limit.
Periods that an update keeps, which a cold run made, differ as much: the probes' paths diverge, and their number has
hysteresis. Neither a narrower hysteresis, a second settling round, nor a cold run's patience changed the spread.
`alternatives/summaries-each-area-update.patch` has the first limits. They passed on one commit and failed a few
later, at 0.14% on seed 41.

## What is left on urban

On the side of most Q the optimum makes losses large, and each feeder does that by either importing
or exporting all it can. Between two neighbours one feeder changes over, and any continuous path
passes through its zero flow. That dents the wall by about 0.6 Mvar however near they are. Restarting
a dented probe from its neighbour gained about a point. Restarting the whole side from one corner
gained nothing more. Overlapping sheets, one for each choice, would remove it.

A later look found that the wall lay up to 0.5 Mvar inside the rim, because sagging triangles behind
it were charged to the wall. Counting such a cut 100 times, not 3, raised urban from 0.969 to 0.982.

Cold lanes sit at the saddle where all feeders move together, and leave it slowly. With eight threads
urban fell to 0.974. Doubling the settling rounds won back half. Trying the first period again until it
stops gaining won back all, and costs nothing where a run resumes the last one's layout.
With a faster tracer, five tries in vain left 0.981, and nine give 0.983.

## Thin sets

A ring that is only a curve has no order by angle, and a wrong order made a few ordinary evenings
look thin; they then lost 10 to 80% of their area to the fallback. The lowest ring is now ordered by
direction, keeps its directions spread, and is joined to the next at its tip. Making each edge of the
rim take a wall that faces its own way fixed thin sets but broke wide ones: one short edge that ran
backwards pulled the opposite wall across the set. It is now the second try. A period that keeps clearly less than those before it is also traced a second time.

The fallback first shrank the set twelvefold before it raised the tolerance. It now doubles the
tolerance first.

Two nudged rings were joined by their exchanges, which lie on one curve, so the band could twist
across the set. A lone charger then needed eight times the nudge, at random. They are now joined by their
nudges. Resuming from the last period's retreat saved a third of the proofs, but got stuck at large
tolerances, and went.

## The size of the evidence

For one period of a 1,781-bus area, in kB after zstd:

| layout | 8 bits | 7 bits | 6 bits |
| --- | --- | --- | --- |
| witness by witness, as differences | 112 | | 85 |
| device by device | 76 | 58 | 44 |

Six bits cost two points of coverage on the SimBench samples, whose low-voltage feeders have few and
large devices. Positions have eight bits, and eleven for the largest devices.

## Scaling for other people's solvers

The referee projects a set by bisecting its edges with warm-started simplex solves. It looped without
end on one summary. Two solves had returned the same vertex 2e-5 MVA apart, that tiny edge pointed
backwards, and bisecting it walked round the whole set again. So the solver's noise has to stay under
1e-6 MVA, and under 1e-7 in a row for its other test.

An earlier fix for the second test had divided the facets by 128, which multiplied the noise in MVA.
The noise itself came from pivots between a wall and its nearly parallel floor.

| facets of 12 summaries | loops | worst noise, MVA | worst excess in a row |
| --- | --- | --- | --- |
| as they were, divided by 128 | 1 | 1e-3 | 7e-9 |
| merged and on a lattice, by 128 | 0 | 6e-6 | 4e-8 |
| by 16 | 0 | 3e-7 | 3e-8 |
| by 4, as now | 0 | 3e-7 | 5e-9 |

The two chains of links also weighed the poles alike up to rounding, which makes nearly singular
bases. Their weights are coarser, and the poles' lower bounds are scaled by a quarter.

That was not enough: the solver still left two of 33 summaries by more than 1e-7. Coarse weights had left
the two chains' ratio differing by 0.3% between periods. Of 928 series, 22 had an excess over 1e-10. With the
ratios either equal or 2% apart, 4 have, and the worst is 7e-9. Making the weights of `energy_use` equal
changed nothing.

## A failure that did not come back

In one longer run of the random-area test, during development, seed 528 gave a device's active power
outside its exact range, by an amount that the test didn't print. After the later fixes, seeds 500 to
1,499 pass, and so do seeds 515 to 544 at every length from 1 to 8 periods. The cause was not found.
The test now prints the device and the figures.

## Periods that keep less than in another run

We took these for the changeover of feeders, as on urban, and thought that one area in 30 had them.
`bench/steadiness.py` showed otherwise. With ample energy, two of the 380 areas of seed 11 had a period
over 1% short of another run's: a041 and a341. Runs with a quarter of the tolerance are a better yardstick,
since they also show losses that all ordinary runs share. They keep 0.44% more, so a loss of about 1.1% against
them is a coverage of 0.98.

In the six worst periods that we plotted, the traced outline was within 0.6% of the finer run's. The loss came
from the proof, which pulled one witness of the rim, or both ends of one edge, in by 3 to 7%. That moves a whole wall.
A retry usually cures it, since it leaves more margin there. But a period had only one, and none until it lost 1.2% of its outline.

| change, on the 39 worst areas with 1, 2 and 3 threads | periods over 1% short | over 2% |
| --- | --- | --- |
| none | 56 | 5 |
| the pulled witnesses dropped, and the rest proved again | 50 | 1 |
| a retry without haste | 37 | 0 |
| four tries | 29 | 0 |
| a retry from a loss of 0.8% | 29 | 4 |
| that, and four tries | 8 | 1 |
| that, and six tries | 6 | 0 |

With more tries, neither dropping witnesses nor tracing without haste added anything. Retries that left the layout alone
did worse. Stopping when two tries agreed left one period 1.8% short.

Seven tries at a fixed aim (commit "Retry a period sooner, and more often, when its proof pulls the rim in") added 0.8% to the
tries with ample energy. With real stores they added 3.5%, and 5.5% in a weather update, mostly for shallow losses. So the aim now eases with each
try, and a resumed walk's first period keeps its old one. That leaves 2.1% and 2.3% more tries on 127 areas.

The new paths also made a small test area need 2.8% of the day's energy in one period at dusk, where 0.1 to 0.9% is
usual. Tries were compared by reach alone. What one takes from other periods' energy now counts against it.

| the referee's coverage, worst of 1, 2 and 8 threads | before | after |
| --- | --- | --- |
| a341, periods 29 and 31 | 0.959, 0.960 | 0.983, 0.982 |
| a041, periods 41 and 44 | 0.966, 0.980 | 0.982, 0.979 |
| a316, period 11 | 0.977 | 0.982 |

On 300 areas of seed 4242, which chose no setting, summaries with a period over 1% short fell from 3.0% to 1.2%.
The worst period stayed at 1.1%, and CPU time rose by 0 to 1.3%. The 27 areas with full references kept their coverage to four places.

What is left: a041's congested noon still varies by chance, between 0.979 and 0.984. A loss that grows slowly
counts as usual, and gets no retry. With real stores the gain is less sure: of 12,192 periods in cold runs, those over 0.7%
short of another variant's fell from 21 to 12, but those over 1% rose from 4 to 11. In updates they fell from 26 to 7, and from 3 to 1.
