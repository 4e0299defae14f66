# The figures of 0.6.0, against 0.5.0

## The problem

Several requirements had never been measured, and most of the manual's figures came from older code. [The benchmarks](../docs/benchmarks.md) now have the present ones, and [the old ones](earlier-figures.md) are kept. This entry has the comparisons.
Unless it says otherwise, the programs ran in turn on 32 Zen 3 cores that ran nothing else, through `bench/cycles.py`. No area fell back or failed verification in any of those drills.

## The main job

0.5.0 is `28777fa1`, and 0.6.0 is `6eff2e52`. The fleet is 0.5.0's `generate --areas 380 --seed 9157`, which nobody had run. Each has one storm, since 0.5.0 stalls in later ones.

| seconds, unless named | 0.5.0 | 0.6.0 | ratio of medians | required |
| --- | --- | --- | --- | --- |
| storm | 15.9, 16.0, 15.5 | 18.9, 17.6, 20.0 | **1.19** | 0.5 |
| its gate to the last result | 1.6, 1.5, 1.6 | 2.9, 3.3, 2.7 | 1.9 | |
| calm | 4.9, 5.1, 5.2 | 7.1, 7.0, 7.1 | **1.40** | 0.5 |
| storm, with end charges | 15.5, 16.2, 15.2 | 20.9, 19.2, 16.8 | 1.24 | |
| calm, with end charges | 6.1, 5.9, 5.7 | 7.3, 6.9, 6.8 | **1.17** | 0.33 |
| CPU s of the storm and the calm cycle: areas | 498, 498, 490 | 576, 542, 524 | 1.09 | |
| the same: replicas | 20, 19, 19 | 27, 24, 24 | 1.2 | |
| the same: schedulers | 36, 36, 37 | 54, 53, 60 | 1.5 | |
| the areas' private memory in the storm, GB | 20.0, 20.5, 19.5 | 16.5, 17.1, 15.9 | 0.83 | 1 |
| the storm's savings | 359,862 | 333,319 to 333,363 | 0.93 | |

**0.6.0 is slower than 0.5.0 on this job.** Its storm varies more, from 16.0 to 22.1 s over six runs. It proves the cheapest outputs and keeps room for errors, which 0.5.0 doesn't. The CPU is counted to the calm cycle's last result, so the rest of that day's outputs is left out.

| 0.6.0 alone | runs | required |
| --- | --- | --- |
| The second storm, over the first | 1.42, 1.71, 1.60 | |
| The third | 1.15, 1.20, **1.45** | 1.2 |
| From restarting all areas to full summaries, over that run's storm | **1.13, 1.25, 1.12** | 0.25 |
| The areas' CPU s in that cycle, over the storm's | 0.51, 0.56, 0.57 | |

The third storm's ratio flatters it, since the second is the slowest.

An earlier build, `73cb5446`, ran in turn with 0.5.0 on seed 7. Its storms took 18.2, 17.0 and 16.4 s against 20.7, 16.8 and 15.9, and its calm cycles 8.3, 9.2 and 6.6 s against 5.1, 4.6 and 4.5.
So the storm's loss is within the noise on one fleet and not on the other. The calm cycle's is clear on both.

## The market

At most a tenth more is required with plans and orders. Each pair of figures is from one round.

| | without | with `--market` | ratio |
| --- | --- | --- | --- |
| `73cb5446`, seed 7: storm | 18.2, 17.0, 16.4 | 19.8, 20.1, 17.3 | 1.08, **1.18,** 1.05 |
| calm | 8.3, 9.2, 6.6 | 10.5, 9.0, 9.3 | **1.27,** 0.98, **1.41** |
| `6eff2e52`, seed 9157: storm | 18.9, 17.6 | 18.3, 17.6 | 0.97, 1.00 |
| calm | 7.1, 7.0 | 9.4, 8.6 | **1.31, 1.22** |

A storm meets it in four rounds of five, and a calm cycle misses it in four. From a storm's gate to the last result, the market adds 0.6 to 1.2 s. The last build's third round was left out for lack of time, as was its third on the public fleet.

## The public fleet

Its storm must take no longer than 0.5.0's on the generated fleet, which was 15.5 to 20.7 s.

| seed 7 | first storm | second | third | the areas' CPU s |
| --- | --- | --- | --- | --- |
| `73cb5446` | 14.0, 14.1, 13.5 | 16.2, 15.7, 15.9 | **24.6, 25.0, 24.5** | about 370, 460, 650 |
| `60e6cec6`, on a starved host | 20.7 | 50.0 | 44.3 | 460, 1,030, 1,000 |
| `6eff2e52` | 14.3, 15.0 | 15.8, 16.3 | **24.9, 24.6** | about 390, 465, 660 |

The first storm meets it, the second about does, and the third misses. **We don't know why the third is so slow.** The first guess was a few areas with Q(U). They are the costliest, by `--costliest`, but all 57 of them alone used 131, 151 and 149 CPU s, on four cores.
[Cheaper mending](area-profile.md) of the running period, which came between the first row and the last, didn't change it.

`73cb5446` refused none of the 3,389 forecasts of 1,000 areas of that seed.

## Did areas without curves pay for the proof of curves?

Comparing with 0.5.0 would mix that work with the room for errors. `3ab0db88` has the room and none of that work, so it separates them. No area may lose over 0.5% of its set. Sets are judged in every eighth period.

| | summed area | areas that lost over 0.5% | the worst | CPU of cold summaries |
| --- | --- | --- | --- | --- |
| Generated seed 7 at a storm's gate: `60e6cec6` over `3ab0db88` | 1.0001 | **1** of 380 | 0.982 | 0.89, 0.91, 0.75 |
| At the calm gate after it | 0.9996 | 20 to 21 | 0.980 | |
| The public fleet's areas without curves, by `summarize`: `73cb5446` over `3ab0db88` | 0.9990 | **13** of 323 | 0.84, 0.92 | 0.98, in one run |
| The same over 0.5.0 | 0.9990 | 16 | 0.82, 0.92 | 1.00, in one run |

So they lost no time and nothing in sum, but single areas miss the bound. Over all 96 periods, the worst public area, `a279`, lost nothing. The next, `a147`, lost 6%, with periods that moved both ways, and the cause was not found. The sample may mislead for the others too.

Savings on seed 7 were 415,529 on 0.5.0, 371,488 on `3ab0db88` and about 371,750 on `60e6cec6`. So all of that loss came with [the room for errors](room-for-errors.md).

## What measuring again found

Coverage, safety, one day's value and the costs against Ipopt had hardly moved. Trading cycle after cycle [had lost half of its value](bugs/rolling-trade-loses-value.md). No test held that loop to its aim.

The registry's calm cycle for 3,800 areas (`fan_in --runs 1 --areas 3800 calm`) ran once each on `93c18e92` and `ae84ef1a`. The last result went from 1.70 to 0.57 s, the last patch from 4.4 to 2.2 s, and the replicas' CPU from 49 to 32 s.
With 10,000 clients, `fan_in` printed its figures but had not exited after 220 s. `bench/failover.py --repeats 2`, which ran next, printed nothing in its 120 s.

## A nation on many machines

`bench/many_machines.py --seed 90417 --operators 900 --apart 110` gives 3,800 areas of 500 to 3,000 buses, a third under one operator. They share 24 eight-core machines with links of 1 Gbit/s.
The grid is PGLib-OPF's `case2869_pegase`, with ramps and every branch's outage, on an uncongested day. Its powers are multiplied by four, to make room for the areas. Each storm updates 3,000 areas and the schedulers' forecast.

### With a pool and public networks

With `--pool --public FLEET --gates ready calm 30 30 30 30`, the largest operator's 1,266 areas run as a balanced [pool](../docs/pool.md) on eight of the machines, and 380 areas are from [public networks](../docs/figures/public-grids.md).
The pool's meters and stores are read only at the start. The first two gates wait for every full summary. Since the later ones don't, areas save coarse summaries first throughout.

| | required; goal | the whole cycle | until the last summary | gate to published | gate to the last result |
| --- | --- | --- | --- | --- | --- |
| A storm | 20; 10 | **42.3** | 32.6 | 5.8 | 9.6 |
| The calm cycle after it | 8; 4 | **30.5** | 15.5 | 14.3 | 14.9 |

**Both targets are missed by far.** The areas' arithmetic sets a storm's gate, and the slowest machine takes nearly twice as long as an even share would.
A calm gate that closes so soon leaves little time for a [rehearsal](../docs/scheduler.md#before-the-gate), so most of its solve comes after it. [The journal](where-time-goes.md) says what the machines did in each phase.

The other four gates close 30 s after a storm, and each fault comes 12 s after that storm. A fault may add 3 s, and cause no fallback.

| fault | gate to the last result | added | on fallback | coarse |
| --- | --- | --- | --- | --- |
| None | 8.1 | | 0 | 315 |
| The site of the leader and the active scheduler is cut off | 10.4 | 2.4 | 0 | 417 |
| A follower's link falls to 10 Mbit/s | 14.6 | **6.5** | 0 | 446 |
| A machine of the pool loses power | 27.7 | **19.6** | **1** | 573 |

Each row is another storm, so a second or two of what is added may be chance. In the last, an area [withdrew after the gate](bugs/late-withdrawal-costs-solve.md), and the second solve took 12 s of what was added. The dead machine's 173 areas all had outputs again within 12 s.

`flexgate recheck` found no [promise](../docs/promises.md) broken, and no area failed a verification. `spread replay` put 18,786 sets of outputs through a power flow, from the whole pool and four other machines, and all passed.
A replica's memory peaked at 1.2 GB, and a scheduler's at 8.2 GB.

### Against 0.5.0

With `--gates ready calm ready calm`, every area is a generated one and has no standby. The two programs ran in turn on the same machines, which were slower than those above. Neither run's promises or outputs were checked.

| | a build shortly before 0.6.0 | 0.5.0 |
| --- | --- | --- |
| The first storm | 46.7 | 53.4 |
| until its last summary | 36.9 | 32.7 |
| from its gate to the last result | 9.8 | 20.7 |
| The second storm | 62.6 | Ended after 130 s, with two summaries still to come |
| from its gate to the last result | 10.3 | |
| The calm cycles | 31.3, 30.9 | 27.5 |
| A scheduler's peak memory, GB | 8.4 | 7.5 |

0.6.0 is about twice as fast after a storm's gate. **Its areas do more work, and its calm cycle is slower.**
