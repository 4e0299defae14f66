# Halving a storm, and where the roof is

## The problem

Nine tenths of a storm is the areas' summaries. The aim was twice the speed of 0.5.0, with the sets' area and the stores' value within 0.5%.
The plan was to reduce each low-voltage grid to a certified surrogate, with rows for its limits.

**The summaries are 1.07 times as fast, so the aim is missed by far. The surrogates were not built.** Their ceiling is about 1.6 times, and the trial of their tracer's half lost.

Times are processor time for a weather update after a cold start, on one thread with AVX2, on a Zen 5 that other work kept very busy.
Variants ran at once on one core, area by area. Equal programs then differ by about 2% over 20 areas, and by 10% on one. Counts and sets are exact.
*Area* is the day's mean at full `energy_use`, and *value* is that of the `calm` example's trade. Settings were chosen on `generate --areas 380 --seed 1`.

## It had not become dearer

A drill had taken 17 to 20 s against 0.5.0's 16, and we suspected the room for rooftops' errors, `miss` and the debts. On the same 24 areas, 0.5.0 and `3ab0db88` took the same
steps and proofs, for the same sets, in the same time. So the difference lay outside the summariser, or in which area came last.

## Where the time goes, and the ceiling

These are ms, over 60 areas of 1,594 buses in the mean. In the *stand-ins*, each low-voltage grid is its busbar and one more bus, with one device of each kind. They have 162 buses, and prove nothing of the real areas.

| part | real | stand-in | with surrogates, at best |
| --- | --- | --- | --- |
| the network's proof | 218 | 82 | 82 |
| the tracer | 179 | 66 | 66 |
| encoding and packing evidence | 43 | 23 | 23 |
| facets and layout | 25 | 23 | 23 |
| the outer bound, which must see the whole network | 76 | 25 | 76 |
| each store's ranges and accounts | 27 | 11 | 27 |
| other set-up | 13 | 2 | 13 |
| the allocator and the rest | 45 | 30 | 40, estimated |
| reducing the grids, and their rows | | | 30, estimated |
| **all** | **625** | **260** | **380** |

So the roof of the hierarchy is **1.6 times**. That is generous, since the stand-ins also lose their low-voltage rings and street meshes, which a surrogate for trees would leave whole.
Weak feeders have no grids to cut. They are 3% of the areas and about a seventh of the time.

Two times would need the surrogates, and then a fifth off all that is left. It would also take a new kind of element in the tracer, the prover and the evidence, with coordinates
that alone use half of the allowance for area. We judged that this couldn't be made right in the time.

## The trial in the tracer

The tracer already moves each section's devices as one. [The patch](alternatives/tracer-one-pool-a-grid.patch) makes whole feeders or whole grids into sections, and the real network is still proved. These are 19 ordinary areas:

| one pool and one price for | sections in one area | time | steps | area | median `error_mva` |
| --- | --- | --- | --- | --- | --- |
| as it is | 329 | 1 | 1 | | 1 |
| each feeder | 195 | 1.02 | 1.06 | −0.20% | 1.04 |
| each grid | 123 | 1.32 | 1.44 | −0.76% | 1.13 |

This is cruder than the design, which has two pools and a multiplier for each row, and it still walks every bus. It shows that the grids' prices are not where the time is. Coarser laterals in the
prover showed the same: at four times the looseness, the proof's share fell from 31.4 to 30.9%. The cost goes with buses and devices, in some thirty kernels, of which only the tracer's walk has over 4%.

## One prover for each kind of network

We forced [the proof by comparison networks](../docs/internals/comparison.md), which has no edges, on ten trees with no curves, from a cold start:

| areas | time | area | median `error_mva` |
| --- | --- | --- | --- |
| three radial | 3.6 | −3.0% | 1.07 |
| two with weak feeders | 2.1 | −8.1% | 1.59 |
| `tiny`, `rural` and `urban` | 1.5 to 3.4 | −1.8 to −2.1% | 1.2 to 2.0 |
| all ten | 2.4 | −3.0% | 1.44 |

So the certificate stays wherever no curve has a knee in reach.

## What we kept

Profiles were flat, and counting found more: of a solve's lanes at each step, and of the tubes that a proof tries.

| change | by itself |
| --- | --- |
| The tube's first width foresees how far forecast error lowers a voltage | Made earlier, and its measurements were lost. A third of a weak area's periods had been proved twice |
| That width is a sixth wider on weak feeders | Two of three still missed it, mostly by under 2%, in 31 and 40% of their tubes. Seven weak areas take 12% less time |
| A bound of zero is rounded up to a normal number | Made earlier, and its measurements were lost. Subnormal products had been a ninth of a summary on public grids |
| A trunk of over 140 sections steps by itself too | A quarter fewer steps on weak feeders, in the same time. Their value rises by 1% |
| Only slower areas get many posts | With the fewest posts, ordinary areas took 6% fewer steps, and weak ones 11% less time. We went part of the way. An area of 1.5 to 3.5 s may now use two threads, where it had six |
| The last few lanes of a batch stop short | A third of the steps served three lanes or fewer. Ordinary areas take about a tenth fewer, for 0.03% of area. That is 1 to 3% of their time |

Together, against `3ab0db88`, on every second updated area of seed 11, which chose nothing. It was one run:

| areas | time | steps | area | value | median `error_mva` | worst area |
| --- | --- | --- | --- | --- | --- | --- |
| all 150 | 0.935 | 0.85 | −0.01% | +0.31% | 1.01 | −0.53% |
| 83 radial | 0.97 | 0.90 | +0.01% | +0.35% | 1.00 | −0.14% |
| 35 with rings | 0.96 | 0.88 | −0.04% | +0.25% | 1.03 | −0.53% |
| 6 with long mains | 0.87 | 0.82 | −0.01% | −0.18% | 1.01 | −0.27% |
| 3 street meshes | 0.86 | 0.69 | −0.33% | −0.41% | 0.96 | −0.43% |
| 3 with weak feeders | 0.87 | 0.66 | −0.08% | +2.4% | 1.04 | −0.21% |

Of that, 0.976 and the gain in value were there at `8bee2f3c`. On 76 areas of the public fleet, the three later changes gained no time, and cost 0.26% of area and 0.22% of value.
Most of that area is one Q(U) area's 2%, which also differs by 3% between a cold start and an update.

## What failed

| try | result |
| --- | --- |
| Letting every hasty lane stop short, poles and slender sets too | 5% of the time on generated areas. But one public area kept a quarter of its set, since the allowance goes by the devices' reach and not by the region's width |
| Pricing a traced batch at what it takes, 24 witnesses and not 12 | At 40, the slowest areas took 6% less time. But three small public sets took two to five times the steps |
| 32 witnesses, for two batches in the proof | 4% of the time, for 0.95% of area |
| Poles in every sixth or twelfth period | 5 or 8% of the steps, for 0.26 or 0.55% of value |
| Choosing firm probes half as often, and adapting in every sixth period | About 4% of the steps. A build with both and a bolder tracer failed six tests of small areas |
| Laterals with 15% of the losses in the outer bound, and shorter careful passes | Up to 2% of the time. The error rose by a sixth on two samples |
| Bounding eight periods in a row, to keep the caches warm | Under 1%. A proof that is repeated at once is only 8% quicker |
| Wider sections, longer strands, looser rings and looser power flows | Nothing above the noise |

With all of those, we estimate 1.15 times. Facets that give less to the poles would buy 0.8% of area for 0.6% of value, so the whole allowance is worth about 5% more. We left it unspent.

**Wrong guesses:** that the last fixes had cost time, and that a period's first touch of its memory was the cost. A quarter fewer steps in the tracer is only 6% of an ordinary area.

Two tests in `tracer/tests/tracer/haste.rs` hold the worst of some 10,000 mends to a fixed bound. About half of the small changes to a lane's path that we tried broke one of them. In the one that we followed, a mend from above moved a device that was far too
large for its line, and overloaded that by 0.6%. The proof pulls such a witness in, so it costs area and no safety. We left plain hasty lanes as they were.

## What is left

| lever | at most |
| --- | --- |
| Surrogates for the grids | 1.6 times |
| The poles' edges, which are 62% of the terms | 8% of an ordinary area, and a fifth of a weak one |
| Starting the outer bound's careful pass from the last period's prices | 5% of the generated fleet, and a quarter of the samples. `check` could then not find the same bound |
| The tracer's walk, which spills with AVX2 | 3% |
