# Street grids with forecast errors, the storm's tail

This follows [meshes](meshes.md) and [cliffs](cliffs.md). Seven street grids of 380 generated areas took 9 to 39 CPU s each. Equal runs on the busy machine differed twofold, so we went by counts.
**Size** is the mean (P, Q) area at full `energy_use`. The areas are those of 0.3.0's `generate --areas 380 --seed 1`, with errors of 5% and 10%.

## The problem was repeated work

We had meant to bound each edge's terms by norms. Counting showed that the slowest area, a125, ran 311 rounds of the prover and 3,552 steps for 96 periods.
With no stated error it ran 118 proofs and 1,503 steps.

The tracer left a third less room for forecast error than the proof set aside. So the proof pulled witnesses in by 3.7%, periods were retried, and tubes failed and grew.

## What each change gained by itself

| change | gain | size |
| --- | --- | --- |
| Reserves are calibrated, limit by limit, by what the last proof set aside | a125: 176 proofs to 121, and 3,552 steps to 2,040 | +5.7% there. +0.6 to 1.2% on four other areas |
| A strand's buses are one cluster | 823 pairs of voltage limits where there were 2,239 | −0.1% |
| Zones, in place of the second sweep | 88% of the groups were swept twice, and none is now | the same |
| A short street has no node in the tracer | 643 nodes to 429, and 1,025 to 420 in a lattice, for up to a fifth more steps | 0 to −0.6% |
| Sweeps skip what no watched rating needs, and kept buses are ordered by least fill | About a fifth of a group's sweep, which is near the noise. The order saves 3 and 15% of the steps | the same |
| The tube's guess knows what forecast error does at first | Rounds for each proof: 1.1 to 1.3 became 1.0 in three areas. a125's hardly fell | the same |
| A doubled pull ends the rest between tries of other centres | | +3.8% in a250 |
| Street grids start from an even centre, forget the first proof's pulls, and are retried less | 5 to 20% fewer proofs in four areas | 0 to −0.8% |

In all, with the new layout and the shorter careful pass, on one thread with AVX2. Each pair ran side by side:

| area | buses | CPU s | times `urban` in 0.3.0, run beside it | steps | proofs | size |
| --- | --- | --- | --- | --- | --- | --- |
| a125 | 2,245 | 33.1 to 13.1 | 8.2 | 3,552 to 1,826 | 176 to 117 | +5.7% |
| a257 | 2,774 | 23.2 to 15.8 | 11.0 | 2,417 to 2,078 | 134 to 106 | +1.4% |
| a250 | 1,487 | 13.6 to 5.1 | 4.1 | 2,704 to 1,239 | 166 to 101 | +2.4% |
| a street grid with no stated error | 2,836 | 19.2 to 9.0 | 7.3 | 1,361 to 1,379 | 107 to 106 | +0.3% |
| a lattice of 322 loops | 1,770 | 10.8 to 6.5 | 4.9 | 783 to 601 | 106 to 97 | −0.5% |

That is one run each, and the aim was 8 times. We then gave street grids one batch of hints again. With two, a257's mean `error_mva` was 4.25, and with one 3.03.

In one period of a344, the set went from 85% of the true region's largest convex part to 93%. Its `error_mva` there is 1.70, of which the stated errors really take at most 0.28.

## What failed

| try | result |
| --- | --- |
| One factor of 1.6 on every reserve | As good on heavy grids, but a light lattice lost 10% of its size at low `energy_use` |
| Feeding back what failing spokes need too | +3% in one area, which the even centre gives without it |
| Twice the tolerance | A sixth fewer witnesses, for 4% of the size at low `energy_use` |
| Letting hasty lanes end up to 0.005 past their aims | No fewer steps |
| Tracing again after the first calibration | No fewer probes. The first centre was the cause |
| Ending the careful pass when its second stage gains nothing | A city of 459 loops moves only from the third, and its error passed 10%. Unsettled prices in a street grid now get five |

**Wrong guess:** that the dense matrix of the junctions was the cost. It has 98,000 entries at 2,774 buses, beside 14,500 complex steps.

## The roofline

By the counts in [meshes](meshes.md#the-problem-and-the-roofline), one sweep for each of 30 groups puts a proof's roof near 12 ms at 2,800 buses. It takes about 25.
No kernel of the proof has over 8% of such an area. Much more needs fewer edges to the poles, which are seven in ten.

## What is left

- **The proof is loose in a heavy grid.** With e/w at 0.17, the feedback among the e has no sign. By our estimate it makes the loads' error count 2.4 times. Branch flows with an angle
  for each loop would not, but the verifier would need them too.
- **Dense lattices.** Each difference of voltages costs a step for every neighbour, so a sweep costs as much as factoring. Skipping steps hardly helps, since any current needs the widest fronts.
  A dense response for each watched rating would.
- **`outer` ignores forecast error**, so `error_mva` counts what the errors really cost. `referee coverage` now prints that part. We measured it only in that one period.
