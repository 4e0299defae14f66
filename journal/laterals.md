# The prover's time on trees

This follows [the network proof](network-proof.md). The prover was 30% of an area's time, and we aimed at 2.5 to 3 times its speed.
**It is about 1.5 times as fast on radial areas, and 1.1 to 1.2 on weak feeders.** [The figures](earlier-figures.md#the-proof) have later runs.
Run beside those, the old prover took 0.16, 0.74, 2.4 and 4.2 ms, and with AVX2 0.19, 1.1, 3.4 and 5.8.

## The roofline

One proof of a radial area: 2,452 rows in 139 laterals, 168 in the trunk, 1,212 devices, 54 witnesses in 4 batches, and 454 edges.
With every core busy, a thread of our machine does **1.8 multiply-adds of 16 lanes a nanosecond**, and as many additions. We had assumed four times that.
Memory streams at 5 ns a line, but a line that is missed inside a kernel costs 25 ns. The search empties the cache between any two proofs.

| step | vector operations, in thousands | lines of memory, in thousands | roof, µs | before, µs | after, µs |
| --- | --- | --- | --- | --- | --- |
| decoding, and summing at sites | 350 | 24 | 150 | 420 | 350 |
| the laterals' states | 1,150 | 25 | 400 | 1,100 | 650 |
| the laterals' terms | 930, from 2,000 | 17 | 300 | 600 | 270 |
| the trunk's states and terms | 350 | 15 | 130 | 220 | 220 |
| the deviations | 600 | 19 | 220 | 450 | 320 |
| the tube, the limits and the rest | scalar | 15 | 150 | 700 | 650 |

The counts are estimates, and the times are from profiles scaled to the same load. So the roof of this method is 1.35 ms, 2.6 times below the start,
and we are at 2.5 ms. With AVX2 the operations double, but this processor's 16 lanes take two turns anyway. It runs at 1.4 times the time.

## What each change gained

Rows accumulate. The time is the prover's over the tracer's in one run, since load moves both. It is good to about 5%.

| change | time |
| --- | --- |
| the start | 1.17 |
| one lateral at a time along chains, an estimate with no sweep, and segments | 1.17 |
| prefetching into the second cache | 1.00 |
| prefetching into the first, spread through the longest kernel, and fewer products in a row | 0.80 |
| a further round for the trunk, and its own misfit | 0.85 |
| the segments' means in a loop of their own | the same, but with AVX2 0.82 for 0.86 |

- **Segments.** Two fifths of a lateral's rows have no device and one child with any, and a fifth have no device below. So the terms need 42% of the rows.
  One row standing for a segment errs in the first order, and its mean only in the second. Without the loads' flow as a constant, a heavy load's spread would be charged to every edge.
- **The estimate** of a lateral's loss from one weighted sum leaves its feed's voltage off by 0.001 to 0.003. That cost up to 2 × 10⁻⁴ of a squared voltage while one
  misfit served the whole network. Now it moves only the laterals' own losses. On eight areas the day's sets changed by −0.02 to +0.5% with the stores free. With them
  held, they moved by −1.2 to +1.0%, since the search is erratic there. On the fixed sheet the boundary's pulls are the same to 0.0001.
- **The rise.** A fixed ½ left the weakest trees with no tube, and pulled every witness by an eighth. No gain of a tree depends on it, so there it is 1.

## What failed

| try | result |
| --- | --- |
| prefetching into the second cache alone | Under half the gain. The worst stalls stayed on the same loads |
| [turning tiles with AVX2's own shuffles](alternatives/proof-avx2-turn.patch) | 3% with AVX2, which is within the noise, for 40 lines of trusted code |
| [one sweep for the poles' edges](alternatives/proof-poles-once.patch) | 5 to 10% of a weak area's proof, for 0.03 to 0.16% of its sets |

Our wrong guess was that the old kernels wasted instructions. Halving those gained nothing, because they were waiting for memory, and the old code's clearing of
its sites had been its prefetch. We weighed these on paper only:

- A bound on an edge from each end's distance to the centre doesn't vanish between neighbours, and would pull the boundary by 0.1 to 0.2%.
- Sites in 16 bits would halve their memory, but a thorough proof needs them exact, and so a second path.
- The last period's losses can't be a start, since a proof must depend on its own period alone.

## Summaries from a build with other bits

`check` proves those by the thorough proof. Its network proof confirmed all 12 that `fc1ba1d` made for us, but only 9 of 12 from the build before this work.
The others' facets weren't supported in some period. That is older than the segments: with the thorough proof forced, the commit before them refused its
own summaries of six radial areas out of six. So **a later release may refuse this one's summaries**. The thorough proof's discs don't always lie within a
lateral's, and facets with poles have no margin. We found no cure in the time, and landed none of these:

| try | areas that pass |
| --- | --- |
| [the stored centres, with errors that hold the fresh discs](alternatives/proof-stored-centres.patch) | 1 of 4 |
| errors stored 3% or 15% too large | 1 and 0 of 4 |
| both, at 15%, which costs about 0.1% of the sets | 3 of 4 |

## What is left

- The poles' edges are two thirds of all terms, and five sixths on a weak network. Their exchange needs one inner product with each row's sensitivity, and no sweep. Where
  a pole has plain room, a majorant would do for its limits. That is a fifth of a radial proof, and half of a weak one.
- The states still visit every row. Solving a segment as one row would save a sixth, but needs bounds on the voltages and currents inside it.
- The last batch is two thirds empty. Both ends of the band in one vector would save 4%.
