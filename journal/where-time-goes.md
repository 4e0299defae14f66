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
