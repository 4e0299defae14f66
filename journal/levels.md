# Hierarchy inside an area

Low-voltage grids are 94% of a generated area's buses, but an eighth of its flexible power. An outside prototype showed each to the level
above as a small set, lost under 0.3% of area, and estimated two to three times the speed.

**The proof has levels** ([network-proof.md](network-proof.md)), and so has **the tracer's step**. Its flows don't: every evaluation of the whole area
still walks every bus. We aimed at a tracer twice as fast on radial areas, and three times on loops, and missed both.
[The figures](earlier-figures.md#the-tracer) say by how much.

More witnesses win coverage back, at about a tenth of an area's time for 0.1% of area. Each design had to beat that price.

## Where the work is

We split each unsettled lane's gap by where it arose, in two radial areas. The trunk held 84 to 90% of it after the first step, and 97% before.
That trunk is a fifth of the sections and a fifteenth of the buses. So further steps walked every street to settle a few large plants.

## The options

Times are the tracer's CPU over that of the rest of the same run, on eight radial areas and five with rings, old and new at once. The machine
was overloaded, and that ratio is good to about 5%. Area is good to 0.02%.

| design | result | area | kept |
| --- | --- | --- | --- |
| **the trunk takes several steps against the grids' linear response** | a third fewer steps and a fifth fewer sweeps, but only 0 to 4% faster: each step brings two of the trunk's | +0.03% radial, +0.04 to 0.07% rings | yes |
| the same on long weak feeders and mains | 4 to 17% slower | the same | no |
| a quiet subtree as one node in the step | a third of the sections, and 3% faster at most | the same | yes |
| each low-voltage ring as a mesh of its own, which can be quiet | not measured by itself | the same | yes |
| a quiet section as one node with a loss model, after a trace's first sweep | 5 to 8% slower | the same | no |
| watching limits only within 3 to 7%, so that more is quiet | 2 to 4% faster, but a mend broke a limit by 0.0003 pu | the same | no |
| sections twice as wide | 2% faster | −0.07% | no |
| a grid's largest share: 0.5, 1 or 2% | 602, 626 and 699 steps | the same | 1% |
| more damping, which keeps the linear model true | 5% fewer steps | −0.1% on SimBench grids, and after a cold start | no |

The loss model is `alternatives/tracer-lumped-sections.patch`. It lost because a section has only four buses, and remembering one takes as many
cache lines as walking it. Only 35 to 55% of the sections are quiet in all sixteen lanes.

We didn't build three more. A coarser model for inner rings could save 4%, since their own batches are a seventh of the time. Holding the
follower's grids at the leader's dispatch could save 4%. A reduced network shared with the proof would lose about 0.6% of area, and
need its rows again for each level of `energy_use` and each pole.

## The roofline

One period of an area with 2,767 buses, 503 sections and 1,513 devices:

| part | times | thousands of vector operations each |
| --- | --- | --- |
| evaluating the whole | 13 | 125 |
| stepping it | 7 | 90 |
| an iteration on the trunk | 12 | 35 |
| loading ranges | 3.5 | 35 |
| mending | 6 | 20 |
| encoding one end | 5.5 | 105 |

That is 3.5 million, by a count of the source. A core to itself does 5.8 fused operations a nanosecond, so the roof is 0.6 ms, and 1.2 ms with AVX2.
The proof empties the cache between periods, and reading the tracer's 2.5 MB back took another 0.4 ms on the busy machine. A period takes 2.5 to 2.9 ms there.

## The kernels

| change | gain |
| --- | --- |
| no list grows within a sweep. One such call had made the compiler keep every sum in memory | with a pool for every section, 1.25 times on radial areas, of which the levels' extra passes gave back half |
| meshes in `f32`, by differences, and eliminated subtree by subtree in reused blocks | a city mesh's step and sweep 1.6 to 1.9 times, with the next line |
| longer stretches in chains, and ratings up to twofold apart in one | a quarter fewer nodes in a city mesh, 8% of a ring area's time |
| encoding in lanes | 1% of an area's time |
| reading all lists straight through at a period's start, by loads or by prefetches | nothing: it cost what it saved |
| prefetching ahead within the walk | nothing |
| a walk with no branch that changes between solves | nothing measurable. It is kept, as it is simpler |
| taking losses one bus late | nothing |
| calling an evaluation exact up to a move of 0.03, for 0.02 | 4% fewer steps, but a witness broke a limit by 0.003 pu |

We guessed in turn at divisions, the chain of losses, branches and memory. Each is a part, and none is over a third. The walk takes 12 ns a bus when repeated at once, and 19 in its place.

Next we would run all passes on one grid before the next, so that each section is read from the second cache once a sweep, not five times.

## What the whole cycle came to

The plain storm went from 14.0–17.4 s to 12.5–15.4 s on AVX2, where twice as fast was required. The realistic one went from 63–69 s to 25–26 s. Midway the plain storm was slower than
the release's, at 15.9–17.0 s against 13.2–16.1. Half of its areas were still making a coarse summary, and spare threads took the areas' memory from 16 to 30 GB. Judging both later gave 13.6 s and 20 GB, in one run.

The price is at an early gate: 3 s after an update, on two-core machines, 76 to 163 of 380 areas fall back where none did. Queued areas' missing coarse summaries were the cause, and [that is mended](early-gates.md).

Making the outer bound the same on every processor, by emulating fused multiply-add in all complex lanes, failed: the tracer alone took over three minutes to compile. Play of 0.1% in the facets didn't help either. On ordinary areas the cause was
tangents to the feed's rating at the polygon's corners, which now have fixed directions. [A later change](outer-bound.md) gave the careful pass the same bits too.
