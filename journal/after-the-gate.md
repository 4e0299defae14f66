# From publication to the last result

## The problem

For 380 areas with forecast errors on 32 cores, this took 1.0 to 1.5 s, with the cores nearly all busy. So each millisecond that every area spends costs 12.

## Where it went

`perf`, with call graphs, from the first receipt to the last result of four cycles. The drill had 36 areas of 2,000 buses in the mean, with AVX2, on three cores
of a busy machine. The same verification takes 23 ms by itself, with its pages in memory. The roofs are estimates, as in [area-speed](area-speed.md).

| work | ms an area | roof |
| --- | --- | --- |
| Three power flows a period: one that aims, one that confirms, and the judge's | 13 | 4 |
| Reading and unpacking 96 pages | 9 | 2 |
| Decoding and blending witnesses, with their ranges | 10 | 2 |
| Each period's figures, and the devices' limits | 6 | 1 |
| The first period's proof, and the case | 4 | 1 |
| The allocator, mostly within those | 8 | 0 |
| Calls, heartbeats and waking threads | 16 | 1 |
| What follows a result: outputs, the journal's sync, the status, and the readings that answer | about 25 | 0 |
| The drill's plant, which makes those readings | 6 or more | 0 |

## What changed

| change | gain |
| --- | --- |
| A pass's outputs wait for a turn behind every verification, for 2 s at most, unless their period is under 30 s off. The status waits too | The kernel's share of the phase fell from 7.4 to 3.2 core-seconds, and the drill's from 2.4 to 0.6 |
| One zstd context for each thread. Making one runs `cpuid`, which a virtual machine traps | 3.5% of a verification |
| Injections are gathered entry by entry. With AVX2, an 8 by 8 transpose of doubles doesn't fit the registers | 5% |
| Devices' limits and ranges are plain arrays, with no branch | 2% |

The last three are from profiles. Side by side on one core, they took a verification from 30.4 to 26.5 ms, with the same sum of sampled outputs.

`bench/storm.py` on a quiet 32-core EPYC, with one weather update and two gates, three runs each. The wait was then 1 s at most.

| | before | after |
| --- | --- | --- |
| Publication to the last result, s | 0.97, 1.00, 1.04, 1.09, 1.13, 1.53 | 0.70, 0.74, 0.74, 0.80, 0.82, 1.20 |
| The areas' core-seconds in that, median | 25 | 20 |
| From an area's result to its first outputs, median | 0.006 s | 0.5 s |
| A whole calm cycle, s | 4.85, 5.22, 5.26 | 4.61, 4.80, 4.98 |

**Most of that work has only moved.** The next summaries' phase is about 0.4 s longer, if the next gate follows at once. In the slowest run the queue probably
outlasted the 1 s, so that the outputs competed again. The limit is now 2 s, which was not timed. The phase is still about six times its roof of 0.13 s.

## Not built

The profile is now flat: no function but the power flow has over 5%.

| option | why not |
| --- | --- |
| Let the judge's flow confirm the aim | 214 of 216 batches took exactly two aims, so it would work. But the judge would then need the rounds that it saves, which leaves about 3% |
| Open the pages while the scheduler solves | It would move a third of a verification, but hold about 12 MB an area, and take most of the cores' time that the solve leaves idle |
| Write no file for a result | About 1 ms, but a restart could then send another verdict |
