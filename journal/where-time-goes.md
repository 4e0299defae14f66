# Where a national cycle's time goes

`bench/machine_record.py` sampled each machine five times a second, and `bench/where_time_goes.py` joined that with the clients' records.
The job is the full one: 3,800 areas on 24 machines of eight cores, five replicas of four cores on three sites, two schedulers of eight, and a storm in 3,000 areas.

- **Sending** is the cores' time in the tunnel that carries a machine's traffic, and in interrupts. **Disk** is their time idle on a pending write or read. **Stolen** is time that the host gave to other tenants.
- Idle time on an areas' machine is **waiting**: for other machines once its own areas have finished the phase, for the registry while one of its calls has no answer, and otherwise for its input or the schedule.
- A machine's **speed** is from one fixed summary on all its cores before the run. Its **work** is its CPU time in the phase, at the median machine's speed. Speeds changed during the run, so both are rough.

## The limit

| stage | least time, s | how it is counted |
| --- | --- | --- |
| A storm's summaries | 1.7 | 3,000 updates at 0.11 CPU-s, which is an earlier study's estimate of this method's roof, on 192 cores. Their 0.5 GB takes 0.2 s of each machine's link, and overlaps |
| A calm cycle's summaries | 0.2 | Four periods of 96 in 3,800 areas at that roof, and two round trips |
| The solve | 3 | One whole check of the contingencies, the bound and three steps are 23 CPU-s, on eight cores |
| Publishing and results | 0.6 | Two round trips and a sync, and 3,800 reports |
| **A storm cycle, and a calm one** | **5.3 and 3.8** | The solve can't start its last steps before the gate |

These machines' cores are shared and slower than the study's, so the true limit of the summaries is higher.

## Before this round's last changes

This is the [third run](national-cycle.md#the-third-run), with a pool on eight of the machines and a tenth of the areas from public networks. Times are seconds from the cycle's start.

| phase | began | half | 90% | last | a call: typical, slowest 1% | the cores' time until 90% |
| --- | --- | --- | --- | --- | --- | --- |
| **Storm, 65.8 s: 12 times the limit** | | | | | | |
| Summaries | 0 | 26.0 | 42.6 | 49.2 | 0.15, 0.40 | Areas: computing 61%, sending 3%, stolen 7%, waiting for other machines 26%, for the registry 1% and for input 1% |
| Solve | 49.3 | | | 62.4 | | Schedulers: computing 65%, stolen 3%, idle 31% |
| Publishing | 62.4 | | | 62.6 | | Replicas: computing 29%, sending 14%, stolen 28%, idle 30% |
| Results | 62.6 | 63.7 | 64.9 | 65.8 | 0.44, 0.70 | Areas: computing 67%, sending 5%, disk 2%, stolen 13%, waiting for the registry 9% and for other machines 4% |
| **Calm, 38.0 s: 10 times the limit** | | | | | | |
| Summaries | 0 | 8.3 | 9.9 | 13.9 | 1.18, 3.66 | Areas: computing 65%, sending 4%, disk 1%, stolen 11%, waiting for the registry 12% and for input 5% |
| Solve | 14.1 | | | 34.4 | | Schedulers: computing 87%, stolen 12% |
| Publishing | 34.4 | | | 34.8 | | Replicas: computing 38%, sending 19%, stolen 11%, idle 32% |
| Results | 34.8 | 36.5 | 36.8 | 38.0 | 0.70, 1.34 | Areas: computing 65%, sending 6%, disk 2%, stolen 13%, waiting for the registry 12% |

No link carried over 460 Mbit/s in any phase.

**Why the last were last.** The storm's last three machines were all the pool's. They had 1.2 to 1.3 times the usual work, since each also keeps 158 standbys, and ran at 0.76 to 0.97 of the usual speed.
The storm's 4,781 CPU-s would take 24.4 s if shared evenly, so half of that phase is work and half is imbalance. In the calm cycle, the last machine was the one that lost 40% of its cores to the host.

## After them

This is the [fifth run](national-cycle.md#the-fifth-run), of `b73989cf`, on the same fleet with its pool balanced. Its machines were about 1.4 times as fast by the fixed summary, so the two tables don't show the changes' gain.

| phase | began | half | 90% | last | a call: typical, slowest 1% | the cores' time until 90% |
| --- | --- | --- | --- | --- | --- | --- |
| **Storm, 42.3 s: 8 times the limit** | | | | | | |
| Summaries | 0 | 19.6 | 29.1 | 32.6 | 0.10, 0.19 | Areas: computing 61%, sending 3%, stolen 7%, waiting for other machines 26%, for the registry 2% and for input 1% |
| Solve | 32.7 | | | 38.3 | | Schedulers: computing 73%, stolen 4%, idle 22% |
| Publishing | 38.3 | | | 38.7 | | Replicas: computing 45%, sending 18%, stolen 6%, idle 30% |
| Results | 38.7 | 39.0 | 39.3 | 42.3 | 0.25, 0.38 | Areas: computing 70%, sending 5%, disk 1%, stolen 8%, waiting for the registry 10% and for other machines 5% |
| **Calm, 30.4 s: 8 times the limit** | | | | | | |
| Summaries | 0 | 5.8 | 8.3 | 15.3 | 0.81, 1.97 | Areas: computing 67%, sending 4%, disk 1%, stolen 8%, waiting for the registry 13%, for input 4% and for other machines 4% |
| Solve | 15.5 | | | 29.6 | | Schedulers: computing 86%, stolen 12% |
| Publishing | 29.6 | | | 29.7 | | Replicas: computing 30%, sending 18%, idle 52% |
| Results | 29.7 | 30.2 | 30.3 | 30.4 | 0.13, 0.28 | Areas: computing 67%, sending 6%, disk 2%, stolen 9%, waiting for the registry 10%, for the schedule 5% and for other machines 2% |

No link carried over 560 Mbit/s in any of these phases.

**Why the last were last.** The storm's last three machines were again the pool's, with 1.3 to 1.8 times the usual work at 0.85 to 1.13 of the usual speed. They also keep standbys and save coarse summaries, and their bulk delivery took 6.7 s.
The last result came from the slowest machine, at 0.66 of the usual speed. The calm cycle's last machine was one of the pool's, with three times the usual work. We didn't find out what that work was.

## What stands in the way

We stopped at eight times the limit, where the aim is two.

| obstacle | the measurement | what it would take |
| --- | --- | --- |
| The areas' arithmetic | A storm is 3,339 CPU-s, or 17.4 s if shared evenly. That alone nearly fills the target of 20 s. [The profile](area-profile.md) is flat: the proof is 22% and the tracer 16% | Another method. [Surrogates for the streets](streets.md) were estimated to give 1.6 times at most |
| Uneven machines | The last one takes 32.6 s, while 26% of all cores' time waits for it | Work can move only inside an operator's pool, since no network may leave its operator. The pool needs more machines for each area than a lone operator does |
| The solve in a calm cycle | 23 steps and 14 s, with the schedulers' cores full. After a storm, whose rehearsal had 30 s, it is 8 steps and 5 s | [Starting from the last cycle's iterate](calm-solve.md) saved a fifth of the steps, and less with each cycle. Gates that are 15 minutes apart would let the rehearsal end, which we didn't measure |
| One late area | A withdrawal after the gate cost 12 s, for a second solve of 20 steps | Editing the schedule for a few areas at once, as the stopgap does near the deadline |

The network and the disks bound no phase.
