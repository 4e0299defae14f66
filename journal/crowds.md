# A fleet that is too large for its replicas

## The problem

With 10,000 areas and no fault, [the clients' own calls kept the registry down](bugs/retries-keep-registry-down.md). On one replica, [a schedule was never published](bugs/gate-starved-by-small-calls.md). Nobody had counted which calls those were.

## The case

`taskset -c 1,2 fan_in --areas 3000 --replicas 3 --runs 1 jam --replica-cores 0` puts three replicas on one core. The areas start together, and run three cycles, one with a killed leader. Their heartbeats and routine reads alone take about half of that core.

Before the changes, from the first gate on, **60% of the calls were pings,** and 28% were heartbeats. About 2,100 of those came a second, where 1,500 are due, since a late one is sent to a second replica too. Repeats of real work were about 2%.
So we had guessed wrongly that the retries' pauses mattered most. This case is slow, but it does end, unlike the one at full size.

## The changes

- **One budget of pings for each client.** A slow ping that no other replica beats shows that moving is useless. The gap between pings then doubles, up to 4 s, and halves with each prompt one. A crowded client sends no second heartbeat unless it has a rival.
- **Two runtimes in a replica.** Tokio has no priorities, so Raft and the gate's calls waited behind every ready task of the fleet. The connections of replicas, schedulers and administrators now move to Raft's runtime after their handshakes.
- **Heartbeats suffice.** With the first two, pings still took whatever was spare: between two bursts of heartbeats they were prompt, and so the gap closed again. From a gap of 1 s, a client whose heartbeats are served now sends none.

| seconds | before | the first two | all three |
| --- | --- | --- | --- |
| All started, with summaries | 17 | 21 | 20 |
| Closing and publishing, in each cycle | 36, 23, 11 | 20, 6.2, 3.5 | 6.3, 1.7, 3.0 |
| Results and the next summaries | 48, 49, 28 | 22, 14, 30 | 22, 19, 19 |
| Pings from the first gate on, thousands | 888 | 241 | 167 |
| A replica's peak, MB | 461 | 375 | 375 |

These are single runs of builds in the development profile, on a machine with a load of 60 to 110. The scheduler shares its process with the areas, so its times include their queue. The first two changes were not timed apart.
A fourth run, of the middle column, shared its cores with a test, and took 16, 14 and 11 s to publish.

| not built | why |
| --- | --- |
| A lower priority for the fleet's threads | They take the ledger's lock, so a starved one would hold up Raft |
| The replica tells clients how often to ping | It can't see that its cores are shared, and the delay of a ping says the same |
| A longer wait between handshakes | It would slow the return after every cut. It may be what a start of 10,000 areas needs |

## What it costs

A crowded client leaves a silent replica later: within 2.5 s and two gaps, or about 10 s at worst. A replica has twice the threads, and an area's write changes threads on its way to the log. That has not been timed.

## What that left open

The start is no quicker. It is mostly handshakes, which no budget covers. Heartbeats are a floor that no client may go below.

## The question for many machines

One machine can't run 10,000 real areas beside replicas that have cores of their own, and its case ends where the real one didn't.

- Do 10,000 small areas, which start together on five replicas of four cores, get through three cycles with a storm and a lost leader? Does every result come, and does each replica stay within 2.0 GB?
- Does 0.6.0 jam on the same machines? Without that, a pass might only show faster machines.
- If it holds, what breaks next?

The cluster has the shape that showed the jam, since areas on fewer machines would starve and send fewer calls.

The first run left the same question for a second, on a build whose areas leave their pings out: which calls are left, and does it get through?

## On many machines

Each build ran once, on 24 eight-core machines for the areas and five four-core replicas, whose links are tunnels that use their own cores. The replicas could open 20,000 files, which is half of what the manual asks for.
The schedule's own solve took 160 to 200 s, or 80 on 0.6.0, so the whole fleet waited for a long time.

| | 0.6.0, first cluster | the changes above, first cluster | 0.6.0, second cluster | now, second cluster |
| --- | --- | --- | --- | --- |
| All started, with full summaries | 45 s | 97 s, and `status` had no answer for 25 s | **Never:** 1,900 summaries in five minutes | 57 s |
| A replica's cores and packets while all wait | 2.5, and 17,000 to 28,000 a second | 2.4, and 21,000 to 23,000 | | 0.7, and 4,000 to 9,000 |
| The last result, after publishing | **Never:** 3,722 came in the first 10 s, and no more in two minutes | 65 s | | 32, 46 and 36 s |
| Elections with no fault | 9 | 0 | 9 to 12 | 1 |
| A replica's peak, MiB | 2,015 | 1,589, after one schedule | 2,113 | 1,880, after three |

The last column had a storm in each cycle but the first. The leader lost power 12 s after the second schedule, amid its results and the next storm. There was a leader within a second, all 30,000 results came, and no area was on fallback.
Its build also counted the calls. In the second column our own feeders ran `status` ten times a second, which took a tenth of a replica's time, so that column is too harsh.

**The budget of pings had ended the collapse, but left no room.** It slows pings only once they are slow, so they took whatever was spare, and every burst of real work met replicas that were already full. We found three more causes.

| cause | change |
| --- | --- |
| 10,000 waiting areas want 16,000 pings a second, and no client can know how many the others are | From 1,500 areas for each replica, a heartbeat's answer asks for a gap. Areas then send no pings while heartbeats are served. So we did build the design that we had rejected above, but by the fleet's size and not by load |
| A wait for the schedule that had run its 20 s counted as a failure. Every area moved to the next replica, where no heartbeat vouched for it, and logged a warning | It is renewed where it is |
| A full replica drops a connection of whoever has the most. That was always a scheduler, which lost its calls every few seconds | Schedulers and administrators take no place among the clients. They lost no connection in the second run |

The three were not timed apart. An area of so large a fleet now leaves a silent replica after up to 6.5 s, in place of 1.2. Fleets of 3,800 on three replicas or more are not affected.

### What breaks next

- **Memory.** It was still rising after three cycles. All areas then restarted together, and one replica reached 2,173 MiB. [That bug is open](bugs/memory-passes-bound-on-five-replicas.md).
- **Handshakes.** For that restart each replica was held to one core. The fleet was back after about 80 s, with one election, and half of a replica's time went to new connections. A client dials again every second, so a start makes four connections for each that it keeps.
- **The schedulers,** which took 23 GB each. One schedule of three had every area on plan, since the solve hurried before its first step.
- Areas don't stay evenly spread. After the start, one replica had 3,700 and another 1,000.

A drill takes at most 10,000 areas, so we tried no larger fleet.
