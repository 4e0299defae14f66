# The cycle around the summaries

## The problem

A storm of 380 areas took 24 s on 32 cores, where 0.5 core-seconds an area would make 6. A calm cycle took 8 s, and on another generator's fleet
nearly as long as a storm. One verification took 1.5 s.

`bench/storm.py` now prints each phase's core-seconds by role. Finer figures are from `perf` with frame pointers, over drills of 48 areas on four
cores of a busy Zen 5 machine, in ms an area. That machine's speed varied up to 1.7 times between runs, so each gain is that of the functions that changed, from single runs.

## The storm's missing half

| guess | finding |
| --- | --- |
| Syncs and the disk | No. On `tmpfs` the areas took 590 core-seconds, against 550 |
| The kernel and fresh pages | 4 to 5% of the storm |
| Idle cores | 2%, unless one area straggles |
| Replicas, schedulers and the drill | 5%. Most of that goes by the clock, and not by the message |
| The area's other threads, and the allocator | 6% and 5% of a small drill |
| **The processor** | Areas had been timed alone with AVX-512, and storms on a Zen 3 with AVX2. On one machine, 24 areas take 1.4 times as long with `FLEXGATE_SIMD=avx2` |
| **The mix** | 0.5 s is an ordinary area. With its meshes and weak grids, the mean in a small drill was 1.0 s an update |

Those two make 1.4 of the 1.8 s that an update takes there. We put the rest down to the older cores, but didn't measure it.
So over nine tenths of a storm is the summaries' own arithmetic. With AVX2 a tenth to a quarter of the hottest kernels' samples are on the stack, and no one instruction stands out.

## Set-up, which a calm cycle pays too

| change | before | after |
| --- | --- | --- |
| The room at an exchange limit is found only where one is within reach, for open periods, and in lanes. It was 576 scalar flows | 64 to 78 | 0 at 9,999 MW |
| Reserves for forecast error take 16 periods to a vector, straight from the profiles | 64 | 10 with AVX2 |
| A period's fingerprint hashes its row of profiles, and not its 60 kB of figures | 4.3 | under 0.7 |
| The prover's tables are kept, under a digest of all but the periods. A summary and each verification built them | 5 each | under 0.7 each |
| A new forecast no longer builds the old one's day again, to see whether the last summary covers it | 2.2 | 0 |
| Each look at the folder parsed `area.toml` | 0.15 a second | 0 |
| Days share their wiring until one is changed | 1.5 MB a copy, at 3,000 buses | 0 |

A calm summary with forecast errors went from 229 ms to 85, with the tracer's and prover's gains of the same days. The first three rows left four
foreign areas' summed `error_mva` the same to four digits.

## Why a calm cycle could be a storm

We ran 103 areas through four calm cycles, with the stores worked hard, and noted why each period was proved again. Five areas lost the whole day in some cycle, which was a quarter of all the time.
In each, the cause was a charger in no class. Such a store was allowed all its headroom, and one link scales every allowance to the store that has lost most. So
when the smallest charger had spent an eighth, the kept periods would have curbed every battery by as much. A fleet with many profiles of charger has many such stores.
We don't have the fleet on which this was first seen, but `slow-lattice`, which is of its kind, was among the five.

| such a store's share of its headroom | whole days proved again, in 16 cycles of four of those areas | `referee value`: rural, wide-band, mixed-stores |
| --- | --- | --- |
| all | 7 | 0.821, 0.354, 0.584 |
| **half** | 3 | 0.821, 0.350, 0.583 |
| 0.3 | 3 | 0.821, 0.350, 0.583 |

The three that are left are all `mixed-stores`. A store keeps what its whole power needs, so one whose leeway is a period or less gains nothing.
Steering such stores back by the baseline was not built: it would undo each schedule's use of them in the next period.

## The slowest verification

A setpoint on the edge of a set may need outputs that follow the voltage. The area then searches twice more: for outputs whose stores don't, and for plain ones to stand beside them.
Both searches usually fail, after judging every helper's dispatch at every aim.

| change | gain |
| --- | --- |
| The judge runs its 3 to 14 flows in lanes | Scalar flows were 85% of those searches. Yet the slowest of 380 stayed at 1.5 s in one cycle of two, and was 3.7 s with forecast errors |
| Helpers only get a flow, and just the blends that gain are judged | 144 setpoints of 24 hard areas took 10.5 s, not 35.0, and the slowest 1.1 s, not 3.7. No miss moved by over 1.4 kVA |
| The search that needs an exact answer ends once an aim stalls | 8.8 s, and the slowest 0.8 s, with the same answers |

We first blamed the flows' speed, and it was their number.

## Stragglers

A summary took a thread only once it would outlast the rest. That aims to end with them, so any error makes it late, and threads that join late find no legs left.
One town mesh ended 8 s after the other 299 areas. A summary that is three times the mean now aims at a third of the storm.
Doing that for every summary would give each of a few like areas all the threads, and their memory.

## On 32 cores

Seconds on the Zen 3, for 0.3.0's `generate --areas 380 --seed 1`. Each row is one run, and has that commit's other changes too. The second commit adds the cheaper searches and the early threads.

| build | storm | last summary after the 99th percentile | calm cycle | gate to the last result, in each cycle | slowest verification |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 23.5 | 2.0 | 7.7 | 3.0, 2.6 | 1.9 |
| 0.3.0 | 21.5 | 1.5 | 7.1 | 2.7, 2.4 | 1.7 |
| `02aec0c` | 19.6 | 0.1 | 5.1 | 2.5, 2.0 | 1.5 |
| `669ddfc` | 18.2 | 0.1 | 4.9 | 2.0, 2.2 | 1.2 |
| `02aec0c`, with forecast errors | 31.0 | 8.0 | 8.7 | 4.8, 4.6 | 3.7 |
| `669ddfc`, with forecast errors | 23.7 | 0.0 | 6.3 | 2.2, 2.7 | 1.6 |

**The aim of 2.5 times is missed by far.** The last result still waits for the slowest verification.

## What is left

| step | roof | measured | largest parts |
| --- | --- | --- | --- |
| An ordinary verification | 7 | 24 | flows 7, pages 6, the periods' figures 3, blends 3 |
| A calm summary | 12 | 85 | open periods 30, links and packing 10, the tracer's model 5, reserves 5, plans 5, reading the evidence back 5 |
| The day's files | 2.5 | 9 | |

The roofs are estimates. Levelling reopens one to six early periods in most cycles. The tracer's model, the reserves and the plans are still made for all 96.

**Memory did not fall.** The areas' peaks add up to 28 GB, against 0.3.0's 27. A 3,000-bus area peaks at 26 MB of shared program, 56 of live heap and about 12 of holes. The heap's largest parts were the poles' 13, three days' 10,
the prover's 6 and the tracer's model's 6. Each further thread of a town mesh adds about 100 MB.

`check`, `dispatch` and `explain` took at most 0.8, 0.4 and 0.4 s on four cores, for six foreign areas and `tiny`, so we left them. `import` was not timed.
