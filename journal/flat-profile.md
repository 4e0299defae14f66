# What limits a storm, and why its time resists cuts

## The problem

Many small gains had left a storm at 18.5 s, though single areas seemed faster. We guessed that 32 areas at once were bound by memory and a shared cache, and aimed to take
all but the search to 40% of its time. **We reached about 90% by ourselves, and 80% with the search's fewer witnesses.**

## The machine

A Zen 3 with 32 virtual processors and AVX2. Seconds of processor time for each copy, in two builds:

| copies | 1 | 8 | 16 | 32 |
| --- | --- | --- | --- | --- |
| one `summarize` | 1.39, 1.36 | 1.46, 1.39 | 1.72, 1.51 | 2.17, 1.96 |
| a hash that stays in the first cache | 0.94, 0.94 | | | 1.24, 1.13 |

So the guess was mostly wrong. Work that needs no memory slows 1.25 times, as if pairs shared a core, and a summary slows 1.5 times. Perfect use of the caches would gain at most a sixth of that.

Percent of a whole drill of 190 generated areas with forecast errors there, by `perf`:

| tracer | proof | other threads and processes | outer bound | the rest of `certificate` | allocator and copies | `grid` | kernel |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 29.5 | 25 | 15 | 11, of which the careful pass 8 | 7, of which packing 2.8 | 5 | 2 | 2 |

No kernel of the proof has over 4%. Three to five in ten of their instructions are vector arithmetic, so the method is within two or three times of its roof.

## What each change gained

Thousands of samples of 1 ms, with AVX2, and all builds on the same cores at once. Pairs are for 13 generated areas with errors, then 18 foreign ones. The third build also has fewer witnesses.

| part | before | after | then | what changed |
| --- | --- | --- | --- | --- |
| careful pass | 2.3, 3.3 | 1.4, 2.2 | 1.4, 1.8 | [When it stops, and its caps](outer-bound.md#stopping-once-the-bounds-have-settled) |
| packing | 0.75, 0.24 | 0.44, 0.14 | 0.30, 0.11 | [Its transposition and its search](evidence.md#half-with-fewer-witnesses) |
| `grid` | 0.52, 0.42 | 0.38, 0.35 | 0.41, 0.34 | One pass over the loads, and one test a day of whether the exchange's limits are in reach |
| the whole | 19.7, 17.4 | 19.2, 15.7 | 14.9, 11.2 | The second build also has the meshes' reserves, which cost ordinary areas time |

A lateral's tube now follows chains in registers, and the stores' slopes are found once. Neither gain shows above the noise.

## What failed

| try | result |
| --- | --- |
| Building all code for `x86-64-v3` | Storms of 13.5 s against 13.7, within the runs' range |
| [One lateral for several subtrees of a bus](alternatives/proof-shared-laterals.patch) | With no limit on looseness, 15 to 45% fewer laterals, a tenth off the terms and sweeps, and 0.01 to 0.1% of the sets. The whole moved by under 1%. The test of a very weak tree then lost its tube |
| [Shelves of freed blocks that never touch a block](alternatives/area-shelves.patch) | The allocator's 1,760 calls a period cost 300 ns each. The shelves took 2% of a summary off it, but only about 1% off the whole, for new `unsafe` code |

We weighed these by counting operations, and built none:

| idea | at most | why not |
| --- | --- | --- |
| A certified reduction: each lateral's states by segment, with no rows | 3% | The laterals' states are 5% of an area |
| An adjoint sweep and a majorant for the poles' edges | 7% | Poles would be pulled further, which costs the stores' value |
| Contracting the network before the proof and the outer bound see it | 12% on our fleet, 28% on foreign ones | Limits would change with each period's loads, in the prover and the tracer alike. It is the largest lever left |
| Half vectors for a last batch of under eight witnesses | 2% | Every kernel would need a second form |

## Memory

**It was not halved.** A live area of 1,900 buses has 26 MB of the program's pages, which all areas share, but which each one's peak counts. Half of 0.3.0's mean peak is 37 MB.
Its heap peaked at 46 MB when a summary and a verification ran at once: the certificate 11, days and inputs 10, the tracer 10, the verification 6, the summariser 5 and the outer bound 2.
The largest single item is the stores' series, at 3.7 MB for three days.

## After the gate

From publication to the last result, 24 plain areas on three cores used 94 ms each, the registry and the drill included. A quarter is the kernel, 8 ms the allocator and 9 the power flows. Nothing else has 3.

## Commands

Seconds on three busy cores, for six foreign areas, the smallest and the largest among them:

| `summarize` | `check` | `dispatch` | `explain --summary` |
| --- | --- | --- | --- |
| 0.2 to 1.0 | 0.1 to 0.5 | 0.05 to 0.3 | 0.07 to 0.3 |

The last two are mostly a linear program. The worst was `import`, of 10,000 loads that each have a series: it looked for each one's column in a list, and read each row 15 times.
It takes 3.7 s for 4.8, in one run. The rest is parsing 37 MB of JSON and writing the table.
