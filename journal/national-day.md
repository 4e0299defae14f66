# The national day, as it is really run

## The question for many machines

A model tester ran 0.6.0 with 3,800 areas, readings in every cycle and gates by the clock. Areas withdrew good summaries after 8 of 13 gates, and a pool that lost power left 317 areas on fallback.
Each cause has been mended on a few areas. Only the full size has enough areas for a rare withdrawal to hit every gate, and a solve long enough for that to matter.

- Over ten gates by the clock, with faults at them, does any area withdraw without news? Is any schedule edited, or any cycle skipped?
- Does a pool that loses power have summaries again by the next gate?
- Does the record keep the promises?
- Where does the time of a storm and of a calm cycle go now, and what do the solve and the areas spend it on?

The cluster has the tester's shape, so that the runs can be compared.

## The run

It was `416f74cb` with [the changes for crowds](crowds.md#on-many-machines), once, by [the recipe](../docs/internals/national.md). There were 13 cycles, and eight of their gates were by the clock, since the slow solves left no time for ten.
Each storm gave 3,000 areas a forecast, the whole pool among them, and switched 20 ties. The replicas' disks kept their unsynced writes when they lost power, and the pool's did not. No outputs were replayed.
The host took up to a third of one pool machine's cores. We restarted the pool's control system and balanced the pool in cycle 2, so the first three cycles' times say little.

Times are seconds from the gate.

| cycle | gate, and fault | published | last result | on fallback | withdrawals without news |
| --- | --- | --- | --- | --- | --- |
| 1 to 3 | They wait | 39, 36, 54 | 49, 41, 61 | 0 | 0, 0, 1 |
| 4 | It waits for a storm | 58 | 63 | 0 | 1 |
| 5 | It waits, in a calm | 68 | 73 | 0 | 1 |
| 6 | The leader loses power at the gate. The schedulers had just restarted, for their `[clock]` | 65 | 71 | 0 | 0 |
| 7 | All replicas lose power in the solve, for 10 s | 62 | 68 | 0 | 0 |
| 8 | A machine of the pool loses power at the gate, and returns in cycle 9 | 87, **edited** | 93 | **260** | 1 |
| 9 | The site of the leader and the standby scheduler is cut off at the gate, for 75 s | 61 | 66 | 0 | 1 |
| 10 | The active scheduler loses power at the gate. The whole pool does, 5 s after publishing | 64 | 100 | 0 | 10 |
| 11 | The pool is back 10 s into the cycle | 55 | 63 | 1 | 5 |
| 12 | A machine of the pool loses power in the storm, for 3 s | 64 | 70 | 0 | 7 |
| 13 | | 56 | 62 | 0 | 4 |

- **No area withdrew after a gate,** no cycle was skipped, and all 49,400 results came.
- **The pool had summaries again by the next gate,** but for one area. The tester's had left 317 on fallback.
- **Areas still withdraw without news before a gate:** 31 times, and 30 of those in the pool. Most sent another summary within seconds. The pool's readings come from a script and often arrive late, so they may be the cause. We didn't find out.
- The only edit was for [a real fault](bugs/late-takeover-brings-edited-schedule.md). Of its 260 areas, 158 were the dead machine's. The rest were the pool's too, and about 200 areas still lacked a summary 10 s before that gate.
- **`flexgate recheck` found all eight promises kept,** with every summary read back. There were no probes for promise 7, and the waiting copies' refused claims were left out.
- In cycle 10, four areas failed verification and five were unverifiable, and in cycle 8, 15 couldn't hold their fallback. The nine were the pool's, and verified after its power cut and the next storm's forecast.
- From cycle 4, nine schedules of ten broke some order. We didn't check whether any schedule could have kept those, or whether they cause the further solves.

## Where the time goes

The limits are [as before](where-time-goes.md#the-limit). Times are seconds from the storm, or from the calm cycle's opening. The conductor took 2 to 3 s to see the last summary, and four machines ran a profiler.

| phase | began | half | 90% | last | a call: typical, slowest 1% | the cores' time until 90% |
| --- | --- | --- | --- | --- | --- | --- |
| **Storm, 160.4 s: 30 times the limit of 5.3** | | | | | | |
| Summaries | 0 | 30.7 | 78.4 | 94.5 | 0.11, 0.26 | Areas: computing 72%, sending 3%, stolen 5%, waiting for other machines 18%, for input 1% and for the registry 1% |
| Solve | 97.4 | | | 154.7 | | Schedulers: computing 82%, stolen 7%, idle 10% |
| Publishing | 154.7 | | | 155.1 | | Replicas: computing 43%, sending 20%, stolen 4%, idle 32% |
| Results | 155.1 | 157.6 | 158.3 | 160.4 | 0.09, 0.36 | Areas: computing 77%, sending 4%, disk 2%, stolen 9%, waiting for the registry 5% and for other machines 2% |
| **Calm, 93.3 s: 25 times the limit of 3.8** | | | | | | |
| Summaries | 0 | 9.4 | 17.0 | 18.0 | 0.12, 0.60 | Areas: computing 70%, sending 3%, stolen 7%, waiting for other machines 13%, for input 3% and for the registry 3% |
| Solve | 20.0 | | | 87.8 | | Schedulers: computing 95%, stolen 3% |
| Publishing | 87.8 | | | 88.2 | | Replicas: computing 44%, sending 19%, stolen 4%, idle 32% |
| Results | 88.2 | 90.1 | 91.7 | 93.3 | 0.10, 0.21 | Areas: computing 80%, sending 4%, stolen 5%, waiting for the registry 5% and for other machines 4% |

The tester had 82 and 42 s on 0.6.0. That was on other machines, with no public networks, and its storm was a first cycle with no outputs in force. No link carried over 480 Mbit/s.

**Why the last were last.** The storm took 6,879 CPU-s, or 35 s if shared evenly. The lone areas' machines had all ended by 46 s. The last three were the pool's, with 1.8 to 2.2 times the usual work at 0.8 to 0.9 of the usual speed, and the pool took 17 s to accept its forecasts.
The calm cycle took 1,457 CPU-s, or 7.4 s. Its last three machines had 1.5 to 2.2 times the usual work.

These shares are of whole machines' samples, by `perf` with frame pointers. Each includes what it calls.

| machine and phase | CPU-s | what they went to |
| --- | --- | --- |
| A scheduler, in the storm's solve | 406 | Studies of outages 45%, the solve's own steps 24%, the audit 5%. `Deliveries::doubts` took 6%, since each heartbeat works it out again |
| The same, in the first 22 s of the calm one | 172 | Outages with the plants' Q limits (`Limited::solve`) 37% |
| Lone areas, in the storm | 360 | **The last schedule's later periods, verified again at leisure, 41%.** Summaries about 40% |
| The pool, in the storm | 707 | Summaries about a third, with coarse ones 7%. **The kernel 29%,** the processes' main threads 26%, and leisure 14% |
| The pool, in the solve | 152 in 20 s | Leisure 58% |
| Lone areas, in the calm | 123 | The kernel 33%, summaries 24%, cheapest outputs 23% |

## Leads

- The pool didn't stay as it was placed. At its first start one machine took 232 areas, and most others 146. After it lost power they had 54 to 223.
- While the pool came back, one machine's areas said 237 times that their `flexgate areas` had hung.
- In a storm, standbys log that a forecast "was refused", since they hear that it was used before they have it.
