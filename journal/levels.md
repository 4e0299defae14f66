# Hierarchy inside an area

Low-voltage grids are 94% of a generated area's buses and 84% of its devices, but an eighth of its flexible power. The aim was
to prove each once a period, and to show it to the level above as a small set. An outside prototype lost under 0.3% of area that way, and
estimated two to three times the speed.

**The proof has levels** ([network-proof.md](network-proof.md)): a lateral's edges are bounded as a whole. **The witnesses don't.** Every
device still has a position of its own, and every witness's flows are still solved at every bus. This entry says why, and what that leaves undone.

## What a point of coverage costs

A typical period keeps 0.987, and the worst of a fleet about 0.980, so there is nothing to give away. More witnesses win coverage back. Halving the tolerance gains about 0.3% for
1.4 times the time, and [dropping probes sooner](summaries.md) saved 9% for 0.1%. So 0.1% of area is worth about a tenth of the time.

## The options

| design | speed | area lost | built |
| --- | --- | --- | --- |
| coarser sections in the tracer: 329 for 378 | 2% faster | 0.16% | measured, on six areas |
| sections with no regard to their lines' shares | no faster | 0.25% | measured |
| a reduced network for tracer and proof: two zones a grid, one row a zone, the losses' remainder as an error | about 3 times | about 0.6%: zones 0.15, rows 0.2, remainder 0.2 | estimated |
| zones in the tracer only, with an exact walk for each witness | about 1.35 times | about 0.3% | estimated |
| positions shared by a section's devices, in the evidence | 5% faster | next to none | estimated |
| reusing the lists of outputs between traces | nothing | none | measured |

At that price 0.6% costs 1.8 times the time to win back, and 0.3% costs 1.35. So the reduced network would gain about 1.6 times at equal coverage, and zones
in the tracer nothing. The estimate of 0.6% is ours, and is twice the prototype's, which had 60 to 150 rows a grid and no stores.

Stores are the harder part. A pooled battery must move its members in fixed proportion for the rows to be linear. Its members have unlike charges, so each level
of `energy_use` and each pole spreads its power differently, and rows and remainder must then be found for each of ten roles. That is half the cost of
solving each witness exactly.

**We didn't build the reduced network.** It is the largest gain that we know of in the main job, and the first thing to try next.

## Where an update's time goes

One weather update of seven generated areas, with AVX-512, when the new proof and the classes of store had just been joined:

| stage | share | of which |
| --- | --- | --- |
| the proof | 38% | decoding and the first estimate 8, the witnesses' flows 7, the laterals' terms 5.5, the deviations 5 |
| tracing the rings | 27% | sweeps 9, loading ranges 3.5, steps 3, writing outputs and positions 3.5 |
| tracing the poles | 11% | |
| the outer bound | 8% | |
| packing and storing evidence | 4% | |
| facets and their check | 5% | |
| setting up, and the links | 5% | |

The tracer's roof for 1,876 buses and 1,045 devices is about 1.8 million vector operations a period: 0.5 in the walk, 1.2 in the sections,
and 0.1 in the devices. At 1.5 a cycle and 3 GHz that is 0.4 ms, and with AVX2 0.8 ms. It takes about 1.2 ms with AVX-512 on a quiet machine. Its 2.4 MB of state is
emptied from a 1 MB cache by each proof, and its loops wait on divisions and roots. With AVX2 its share of the whole is the same, so no kernel of it is unfit for that.

## What the whole cycle came to

The plain storm went from 14.0–17.4 s to 12.5–15.4 s on AVX2, where twice as fast was required. The realistic one went from 63–69 s to 25–26 s. Midway the plain storm was slower than
the release's, at 15.9–17.0 s against 13.2–16.1. Half of its areas were still making a coarse summary, and spare threads took the areas' memory from 16 to 30 GB. Judging both later gave 13.6 s and 20 GB, in one run.

The price is at an early gate: 3 s after an update, on two-core machines, 76 to 163 of 380 areas fall back where none did. Queued areas' missing coarse summaries were the cause, and [that is mended](early-gates.md).

Making the outer bound the same on every processor, by emulating fused multiply-add in all complex lanes, failed: the tracer alone took over three minutes to compile. Play of 0.1% in the facets didn't help either. On ordinary areas the cause was
tangents to the feed's rating at the polygon's corners, which now have fixed directions. The careful pass still differs, by up to 2% of the diameter.
