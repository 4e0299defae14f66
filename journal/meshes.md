# The prover's time on meshes

This follows [the network proof](network-proof.md). The bounds are in [the proof's pages](../docs/internals/meshes.md), and the results in
[the figures](earlier-figures.md#meshes). We replayed the proofs of real runs, so pulls compare exactly. They are means over all
witnesses but the poles. The machine was overloaded throughout, so times are good to about a third.

## The problem, and the roofline

The prover was three fifths of a street grid's time, and over two fifths of a ringed area's. A street grid of 2,836 buses has 35
groups of terms, each swept twice. One proof took 62 ms on a core that does 1.8 wide multiply-adds a ns. A line of 64 bytes
takes 0.45 ns from the second cache, 0.9 from the third and 3 from memory if it is read in order, and 15 to 25 if it is not.

| one proof of that grid | multiply-adds | lines through memory | roof, ms | measured |
| --- | --- | --- | --- | --- |
| sweeps, before | 15 million | 3 million | 11 to 17 | 33 |
| sweeps, now | 10 million | 1 million | 6 to 9 | 11 |
| terms, before | 6 million | 0.6 million | 3 to 5 | 8 |
| terms, now | 9 million | 0.35 million | 5 to 6 | 6 |
| states, before | 5 million | 1.5 million | 3 to 7 | 10 |
| states, now | 4 million | 0.8 million | 2 to 4 | 6 |
| limits, the tube and the rest | | | | 11, then 10 |

The counts are estimates. A roof runs from the arithmetic alone to that plus the memory. AVX2 has twice the arithmetic. We aimed
at 4 to 5 times and **got about 2**: this design's roof is about 20 ms, so more needs fewer edges or fewer limits.

## Strands

| version | street grid's pull | the worst of a fleet | time, ms |
| --- | --- | --- | --- |
| every bus | 0.0084 | 0.0193 | 62 |
| one magnitude for a strand's own e, and one interval for its rows | 0.0119 | 0.0298 | 39 |
| the same, with no limit on a strand's drop | 0.0207 | 0.0597 | |
| its own e and its rows' variance together, round a line | 0.0093 | 0.0209 | 40 |
| buses in the order of their strands, steps staggered in runs of 64, and the junctions' matrix in the ratings' screen | 0.0088 | 0.0209 | 33 |

- A strand's own e and the variance of its rows cancel to first order. Bounding each alone was most of the loss.
- With no limit on the drop, the last version still pulls the worst area by 0.026. The limit keeps only 60 more buses of 2,800.
- Strands gained a ringed area nothing. Its meshes are too small to amortise their loops.
- Reading a group's table in order before the sweep beat prefetching each line in the kernels. Prefetching the steps made them slower.
- A thorough proof must order the buses in the same way. Without that it rounded more, and refused three of 30 fast proofs.

## Rings

We first meant to open each ring and add a loop flow, with a remainder for the angle. Summing the present terms by parts gives the
same one-signed sums, and keeps the states, the tube and the unit as they are.

- With every ring summed, a ring at medium voltage raised the pull from 0.001 to between 0.0014 and 0.010. Its looseness counts at every bus below it.
  That is why the limit is weighted by a ring's share of the power.
- A current's bound has no sign. Splitting off its own branch took one area's pull from 0.0040 to 0.0009, against 0.0007.
- **Wrong guess:** that this was enough. On three areas that we had not tuned to, the pull was still 2 to 3.5 times the old one, and the tube
  failed at first in up to every period. No rule on the network alone told those rings from harmless ones. So each proof now decides
  from its witnesses, and about three rings in ten go through their outlines.

A ringed area's prover **still costs about 3 times a radial one's**, against the aim of 1.2. The edges are no longer the most of it.
Each bus of a ring still has a row of the trunk: its states, its gains, two sweeps a proof, and two limits for each group.

## Tests

Seven of 48 mutants survived at first, all of them small parts that other bounds' slack hid. Each now has a test. The test of an
unsettled mesh changed a stored part that no longer exists, so it now moves the last e and compares with the exact flow.

## What is left

- One node and one set of gains for a whole ring, with states that never leave the cache, as a lateral has.
- A street grid watches most of its ratings, since the screen allows its root a rise of ½. A width for that would halve the list.
- Where few ratings are watched, most of the outline's differences and of its matrix are never read.
- Three quarters of the edges end at a pole. One lane for all of a witness's would do wherever it has room.
- A ring's bound can be tighter than the thorough proof's, which has no rings. We saw none refused, but a release that changes the fast
  proof should confirm with both.
