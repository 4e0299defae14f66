# Working out only what a cycle has changed

## The problem

In a calm cycle the last of 380 summaries was saved after about 3 s on 32 cores. That seemed to be 250 ms of a core for each area, for one or two new periods.

It was less. The first second of the three is the last cycle's verifications, which rank first, while the readings that start the clock are already in.
From the last result to the gate, areas took 110 ms each. Half of a summary's part was set-up for all 96 periods.

## What each change gained

Milliseconds an area in a calm cycle, by `perf` with frame pointers, over a drill of 12 generated areas with forecast errors. That ran with AVX2 on four
cores of a very busy Zen 5, once each. Code that didn't change was a tenth slower in the second run.

| change | before | after |
| --- | --- | --- |
| The tracer's periods and their reserves are made when first traced. The day's extremes are found in lanes | 16.7 | 5.3 |
| A plan's power flow is kept under a hash of its period's profiles and stores' plans. Plain devices are injected in lanes | 8.4 | 2.4 |
| The outer bound's network is kept, like the prover's | 2.7 | 0 |
| The stored wiring is compared before it is compressed | 4.0 | 1.4 |
| Which probes hold plants firm carries over, as it does along a walk | 2.1 | under 0.6 |
| Carried pages are read back against their checksums, but not hashed | 3.5 | 1.8 |
| A shared wiring keeps its hash | 1.2 | 0 |
| The whole summary, with its allocator | 99 | 77 |

A storm's set-up went from 75 to 39 in the same drills, and all legs now share the periods' prices, which had cost 5.

On a quiet 32-core EPYC, for `generate --areas 380 --seed 1`, with three runs of each in turn:

| | before | after |
| --- | --- | --- |
| Areas' core-seconds, from the last result to the next gate | 41 to 55 | 28 to 32 |
| That phase, s | 1.74 to 2.32 | 1.23 to 1.46 |
| The calm cycle, s | 4.60 to 5.62 | 4.40 to 4.51 |
| The storm, s | 15.4 to 17.2 | 14.8 to 16.6 |

**The aim of 3 s is missed.** The calm cycle as timed has two rounds of verification, at 1.1 s each, and the solve's 0.8.

## Roofline

The roofs are estimates, in the first table's milliseconds.

| step | work | roof | now |
| --- | --- | --- | --- |
| The open periods | two, at a storm's 9 each | 18 | 25 |
| Their centres, and whether to hold them firm | four traces that use one or two lanes of sixteen | 2 | 9 |
| Levelling, allowances, keeping periods, and accounts | 700 stores by 96 periods, once | 2 | 14, in about eight passes |
| Errors, packing and the stored day | 160 kB | 2 | 7 |
| The tracer's network, and the plans | nothing new | 1 | 7 |
| Reading evidence back, and syncing | 5 MB | 2 | 3 |
| The allocator | | | 7 |

So it is about three times its roof, and no step has over a sixth to give.

## The storm's missing half

It isn't in the area. Of an update's 1,083 ms, the summary's threads took 1,022. Reading, the agent, syncs and calls took 61.
Within the former, the allocator had 58, page faults 15 and writing pages 15. The rest is [the machine](flat-profile.md#the-machine): a summary takes 1.5 times as long when all 32 processors work.

On the quiet machine cores were idle for 5 to 6% of a storm. A thread that waited for a leg kept its claim on the board for up to a second, and the slowest
areas start first with up to eight threads. Such a thread now withdraws. **That gain was not measured,** since four cores don't show it.
Letting the last areas spread sooner would gain at most 0.1 s by our estimate, since they are the quickest, and each thread costs 10 MB. It wasn't built.

## Memory

**It did not fall.** The summed peaks are 29 GB, of which 9.3 are the program's pages, one copy counted 380 times. Halving the sum would leave 14 MB an area for its own.
It has 48. In six areas on one thread each, the live heap peaked at a mean of 32 MB:

| the prover's, tracer's and bounder's working space | the tracer's periods | frames and centres | two days | two parsed areas | spare wirings | the rest |
| --- | --- | --- | --- | --- | --- | --- |
| 11 | 4 | 3.5 | 3.3 | 3.2 | 1.3 | 5.7 |

The peak comes in a storm, which needs every period, so making them late doesn't lower it.

## What didn't pay

Taking eight stores through the day together, and a short way for a store that is level, each stayed within the noise. Those passes wait for memory that has gone cold since the last cycle.
