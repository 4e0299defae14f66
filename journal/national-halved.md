# Is the national cycle halved?

## The question for many machines

[The last national day](national-day.md) took twice as long as a tester's on 0.6.0, but on other machines and with another fleet. Since then, each phase has been given less to do, and each change was measured on a few cores.
Only the full size has the tail of 24 machines, a pool of 1,266 areas, and a solve on 3,800 sets whose rehearsal races a storm.

- On the same machines and a new fleet, how long do a storm and a calm cycle take on 0.6.0, and on the new code?
- How long is it from a gate by the clock to the last result, with no fault, and when the leader, the active scheduler, a site or a pool's machine is lost?
- Is the quality the same, and does the new code's record keep the promises?
- What did the bug fixes cost, apart from what the levers gained?
- Where does the time go now?

The cluster has the tester's shape, for which the targets are stated.

## The answer

**No. A storm takes about as long as on 0.6.0, and a calm cycle a fifth less.** The levers won back what the bug fixes had cost, and little more.
A gate by the clock is published in under a third of the time, but its last result comes in about half.

| seconds, every run | 0.6.0 | with the fixes | with the levers too | required |
| --- | --- | --- | --- | --- |
| A storm | 59.0, 67.4, 54.0, 62.5 | 86.3, 97.9 | **64.2, 56.8**; **51.1, 59.4** | 30 |
| The calm cycle after it | 26.1, 28.5, 25.0, 31.8 | 61.2, 53.7 | **25.4, 23.4**; **19.5, 20.7** | 14 |
| From a gate by the clock to the last result | 28.9, 21.4, 20.8, 24.4 | | **8.9, 13.2, 10.5, 8.9**; **14.3, 17.9** | 7.6 at the median, and 9.6 at worst |
| of that, until it is published | 25.9, 20.1, 18.5, 22.6 | | 6.1, 6.0, 5.8, 6.5; 6.2, 7.0 | |
| The leader loses power at the gate | 23.7 | | **12.7** | 7.9 |
| The active scheduler does | 21.6 | | **14.8** | 7.2 |
| Its site, with two replicas, is cut off | 36.3 | | 11.5 | 12.1 |
| A machine of the pool loses power | 37.7, with 163 on fallback | | **35.7, with 136**; **13.8,** with 1 | 12.6 |

Misses are bold. In the last column but one, figures before a semicolon are of `ccda292a`, and those after it of `991b7eed`. Each day's first gate by the clock follows a restart of the schedulers.

## The runs

All are by [the recipe](../docs/internals/national.md), on the same 32 machines and in this order. 0.6.0 generated the fleet, from seeds that nothing had been tuned on. Its public tenth skipped the referee's check of feasibility, for time.
A gate by the clock closes 45 s after its storm. The faults dropped no unsynced writes.

| day | program | cycles | the pool | stolen, over the areas' own CPU time | storms | calm cycles | gates by the clock |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.6.0 | 13 | `pool balance` | 8% | 59.0, 67.4 | 26.1, 28.5 | above |
| 2 | `3848b717`: the fixes | 5 | `pool balance` | 9% | 86.3, 97.9 | 61.2, 53.7 | |
| 3 | `7c6a8d9b`: most levers | 8 | By itself, with help in storms | 13% | 49.4, 63.6 | 22.2, 25.4 | 8.2, 4.4, 4.7 |
| 4 | 0.6.0 | 5 | `pool balance` | 14% | 54.0, 62.5 | 25.0, 31.8 | |
| 5 | `c547062c` | 5 | `pool balance`, and no other moves | 20% | 63.6, 64.5 | 24.8, 21.4 | |
| 6 | `ccda292a` | 13 | By itself | 16% | 64.2, 56.8 | 25.4, 23.4 | above |
| 7 | `991b7eed` | 8 | By itself | 11% | 51.1, 59.4 | 19.5, 20.7 | above |

**The hosts grew busier as the days went on,** and took over half of some machines' time. Only day 4 gives 0.6.0 the same conditions, and it had no gates by the clock. So the later programs' gates may look worse than they are.

Day 3 had [help in storms](pool-tail.md), which has since been turned off. Its summaries ended after 43 and 44 s, against 49 to 57 s on days 5 and 6, and so before its gates by the clock. It also withdrew about 100 summaries a storm without news. One day can't tell that gain from the hosts' noise.
On days 3 and 7, the second storm lost 9 to 11 s to a solve that stopped short of its rehearsal, and began again from nothing. We didn't find out why.

### The harness's own time

The tester's 0.6.0 took 82 and 42 s, on other machines and another fleet. Some of that was the harness, which we mended for both programs. We didn't measure these changes apart at full size.

| it used to | it now does |
| --- | --- |
| Read all the pool's outputs in one Python process, which we estimate at 10 s a cycle | Six processes read only the stores' rows |
| Ask the pool for each area's `schedule.json`, five times a second until it was new | One `flexgate statement` gives every setpoint |
| Sync the record at each call, even a standby's claim each second | It syncs only if told to |
| Sleep between its looks, and close a gate 2 to 3 s after the last summary | 0.3 to 0.9 s |
| Balance the pool by count | By cost, as each manual says |

On one machine, the drill no longer forks. With 80 small areas on two cores, the last one starts again after 1.1 s instead of 5.2, but the restart is no shorter, since those cores are full.

## Where the time goes

The limits are [as before](where-time-goes.md#the-limit). These are the first storm and calm cycle of days 1 and 6. Times are seconds from the storm, or from the calm cycle's opening. No link carried over 530 Mbit/s.

| phase | began | half | 90% | last | a call: typical, slowest 1% | the cores' time until 90% |
| --- | --- | --- | --- | --- | --- | --- |
| **0.6.0's storm, 59.0 s: 11 times the limit of 5.3** | | | | | | |
| Summaries | 0 | 15.3 | 43.0 | 50.1 | 0.11, 0.25 | Areas: computing 76%, sending 3%, stolen 3%, waiting for other machines 14%, for the registry 2% and for input 1% |
| Solve | 50.5 | | | 57.6 | | Schedulers: computing 80%, idle 19% |
| Publishing | 57.6 | | | 57.9 | | Replicas: computing 28%, sending 19%, stolen 3%, idle 50% |
| Results | 57.9 | 58.4 | 58.6 | 59.0 | 0.21, 0.32 | Areas: computing 72%, sending 5%, disk 2%, stolen 7%, waiting for the registry 11% |
| **The new storm, 64.2 s: 12 times the limit** | | | | | | |
| Summaries | 0 | 19.4 | 47.9 | 56.8 | 0.10, 0.25 | Areas: computing 48%, sending 3%, stolen 5%, waiting for other machines 39%, for input 4% and for the registry 1% |
| Solve | 57.5 | | | 61.8 | | Schedulers: computing 87%, stolen 2%, idle 10% |
| Publishing | 61.8 | | | 62.2 | | Replicas: computing 31%, sending 19%, stolen 11%, idle 39% |
| Results | 62.2 | 63.8 | 64.0 | 64.2 | 0.28, 1.08 | Areas: computing 64%, sending 5%, disk 1%, stolen 15%, waiting for the registry 13% |
| **0.6.0's calm cycle, 26.1 s: 6.9 times the limit of 3.8** | | | | | | |
| Summaries | 0 | 5.6 | 7.7 | 11.4 | 0.28, 1.04 | Areas: computing 65%, sending 4%, stolen 7%, waiting for other machines 10%, for the registry 8% and for input 5% |
| Solve | 12.0 | | | 24.8 | | Schedulers: computing 89%, stolen 8% |
| Publishing | 24.8 | | | 25.3 | | Replicas: computing 33%, sending 19%, stolen 16%, idle 32% |
| Results | 25.3 | 25.8 | 26.0 | 26.1 | 0.28, 0.45 | Areas: computing 74%, sending 5%, disk 3%, stolen 6%, waiting for the registry 9% |
| **The new calm cycle, 25.4 s: 6.7 times the limit** | | | | | | |
| Summaries | 0 | 6.8 | 11.7 | 14.6 | 0.13, 0.78 | Areas: computing 50%, sending 4%, stolen 12%, waiting for other machines 23%, for input 5% and for the registry 4% |
| Solve | 15.3 | | | 23.0 | | Schedulers: computing 92%, stolen 2%, idle 5% |
| Publishing | 23.0 | | | 23.1 | | Replicas: computing 34%, sending 20%, stolen 2%, idle 42% |
| Results | 23.1 | 24.4 | 24.5 | 25.4 | 0.27, 0.81 | Areas: computing 66%, sending 5%, stolen 12%, waiting for the registry 9% and for the schedule 4% |

| CPU-s until each machine's last summary or result | 0.6.0 | with the fixes | `ccda292a` |
| --- | --- | --- | --- |
| A storm's summaries | 3,810 to 4,100 | 4,740, 5,250 | 4,260, 4,490 |
| A calm cycle's | 730 to 930 | 1,000, 1,140 | 940, 860 |
| The results | 70 to 90, on day 1 | 240 to 260 | 160 to 310 |

**Why the last were last.** In every storm they were the pool's machines, with up to 2.8 times the usual work. On day 6 the very last ran at two thirds of the usual speed, which a pool that balances itself doesn't measure.
In a calm cycle the last machine is most often one whose host takes a third to two thirds of its time.

These shares are of whole machines' samples in the 35 s after the second storm, by `perf` with no call stacks, on days 4 and 6.

| machine | 0.6.0 | `ccda292a` |
| --- | --- | --- |
| 158 lone areas | 238 CPU-s. Solver threads 88% | 120 CPU-s. Solver threads 80%, and the kernel 15% |
| One of the pool | 242 CPU-s. Solver threads 47%, main threads 27%, their workers 16%. The kernel 31% | 261 CPU-s. Solver threads 65%, main threads 12%, their workers 15%. The kernel 20% |
| A scheduler | 262 CPU-s. Outages 40%, the C library 20%, the areas' steps 11% | 275 CPU-s in 55 s. Outages 28%, the areas' steps 28%, the network's 14% |

In the new calm cycle the kernel takes 31 to 38% of an area's machine, and half of a replica's time, which is under a third of its cores.

## What stands in the way

- **The pool's work sets a storm.** Its eight machines have 42% of the updates, and are all full for about 35 s, while the other sixteen rest after 16 to 20 s. No work can cross between operators. Even shares of everything would still take 22 s.
- **We guessed that less work beside the summaries would bring them sooner.** A lone machine does half as much in all. But on 0.6.0 that work already came after its last summary, so the time stayed.
- **Nearly every area still makes a coarse summary and then a full one:** 6,000 summaries for 3,000 updates. Only 126 of the pool's had a full one after 20 s. The pool takes twice the 20 s that its status gives for the full summaries alone.
- **A calm gate closes before the rehearsal has settled,** by our reading of its 14 to 20 steps on day 3, so its one solve takes 7 to 9 s. The 8 to 15 s before it are 0.23 CPU-s an area, and the slowest host.
- **The results take 2 to 7 s,** and at two of day 7's gates 8 and 11 s, where 0.6.0's usually take 1 to 3. They need about three times the CPU time, and a slow call waits over 1 s for the registry. We didn't get to this path.
- **A gate by the clock that finds the pool still at work** takes 6 s to publish. On day 3 it found the pool done, and took 2.5 s.

## Quality

| | 0.6.0, day 1 | `ccda292a`, day 6 |
| --- | --- | --- |
| Contingencies not secured, of 4,583 | 0 | 0 |
| Savings proved | 99.1 to 99.7% | 99.1 to 99.7% |
| Cost in cycles 2 to 5, in millions | 14.10, 14.12, 13.67, 13.68 | **14.42, 14.43, 13.99, 13.98** |
| Savings in those, in thousands | 19.8, 19.9, 18.6, 19.6 | 22.6, 22.3, 21.3, 23.1 |
| Of the first 12 gates, those with an area on fallback | 6 | **9** |
| Coarse summaries at the four gates by the clock with no fault | 0, 52, 41, 52 | **50, 108, 136, 95** |
| Withdrawals without news in the first 12 cycles | 5 | **29,** of which 23 were in cycle 2 |
| Schedules that can't keep some order | 10 | 10 |
| A scheduler's peak memory, GiB | 13.5 | 7.2 |
| That of a usual lone machine, and of a pool's | 8.7, 12.6 | **10.4, 14.1** |

- The cost rose with the fixes, and the levers leave it within 0.05% of day 2's. The likely cause is [room for the loads' shared error](bugs/shared-load-error-gets-no-room.md), which we didn't test.
- The fallback is always the same area, which can't hold an exchange across its band. Day 2 refuses it in the same cycles as day 6.
- Day 3 had 4, 0 and 0 coarse summaries. Cycle 2's withdrawals may be the pool's own moves.
- **`flexgate recheck` found all eight promises kept on day 6,** with every summary read back. There were no probes for promise 7. No other day was checked, and no outputs were replayed.

## A pool's machine is lost at the gate

On day 6, 130 of the dead machine's 145 areas were taken over after 8 s with their summaries kept, and then withdrew those within a second. That froze the cycle again, and the scheduler solved it three times.

Day 7 had [the likely fix](bugs/successor-forgets-held-energy.md), **but didn't test it.** The schedule was published 6.8 s after the gate, and the takeovers came at 8.4 to 9.4 s, so no frozen summary was left to keep.
None of those areas fell back. Two reported `unverifiable`, with "its private files are lost".
