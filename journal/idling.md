# What an area spends outside its arithmetic

## The problem

In [the national day](national-day.md) a pool's machine spent a quarter of a storm on its 316 processes' main threads, and over a quarter in the kernel.
The profile was flat: no function of ours had 1%. So we counted wake-ups and bytes, with `strace` and `/proc`.

- An idle copy's main thread woke 23 to 33 times a second, at 0.12 to 0.17 ms each, since it woke with cold caches. A dozen loops each slept a second from whenever they had last run, and the timer wheel wakes twice for a long sleep.
- An area is one task, so each wake-up polled some sixty futures.
- A thread, made anew each second, looked at the input folder ten times a second.
- **A standby wrote 21 to 95 MB in a storm, for a proof of 10.** A full summary adds its pages to the file that its coarse one is in. The active copy sent that file for the coarse proof, found it longer, and sent all of it again, until the summary ended.
- The default archive is newer than that run. Both copies wrote and synced those 10 MB again just as the schedule came.

## Method

Figures are processor time for each area, in a pool of two machines that shared three cores of a busy host. Areas had 500 to 3,000 buses.
Equal runs differed by up to a quarter, so counts are the surer measure. The old program is `3848b717`.

## Idling

Each change was switched on alone in one build, on six areas, in one run of 20 s.

| change | an active copy and its standby, ms a second | their main threads' wake-ups a second |
| --- | --- | --- |
| None | 14.6 | 60 |
| Timers end at the boot clock's whole seconds (`idling::rest`), and so does the state machine's tick | 9.8 | 32 |
| The folder rings, through `F_NOTIFY` | 12.5 | 58 |
| Only branches that were woken are polled (`if_woken`) | 12.7 | 59 |
| **All three** | **5.7** | **26** |

No timer became longer. The boot clock has all of a machine's areas wake together, while their shared code is in the caches.
The wall clock would do that for a whole fleet, whose standbys would then all call the registry at once.

The bell is only a hint. The folder is still listed by its path each second, so one that is swapped for another is found within a second, where that took a tenth. Network shares are polled as before.
[It had a bell once](area-speed.md), which went with the inbox.

## A storm and a gate

Twelve areas, old and new in turn.

| | old | new |
| --- | --- | --- |
| Idle, both copies, ms a second | 10.5, 12.0 | 5.4, 5.3 |
| A standby in a storm, ms | 154, 137 | 76, 82 |
| What it wrote, MB | 26, 21 | 9.6, 9.8 |
| The active copy's main thread in that storm, ms | 108, 91 | 55, 59 |
| What both wrote from the schedule to the next summary, MB | 28, 28 | 13, 13 |
| A standby in that time, ms | 45, 45 | 38, 31 |

| change | its own gain |
| --- | --- |
| A file of pages is offered at a new length only once a new proof refers to it | On six areas, where the link keeps up with the walk: a standby's 95 MB and 184 ms became 9.5 and 53 |
| The frozen summary's pages go to the archive's disk during the solve | 15 MB and their syncs leave the time of the verifications, with about 6 ms of processor time |
| The heap goes back on huge pages only for a long summary | 2.4% of a calm cycle's profile. It is lost in the noise of whole runs |
| An archived proof's pages are hashed once, and the pair's link reads 64 kB at a time | Not measured alone. Hashing them takes about 5 ms |

The pages that are copied early wait in a folder of their own, since no schedule may name them. The active copy checks them when it moves them in, as it checks any.

## What we didn't do

| idea | why not |
| --- | --- |
| Ship proofs only once the storm has passed | A gate that waits closes just then. A machine's 1.6 GB would be on their way during the solve, which is when a successor needs them |
| Archive only once the machine is calm | An area that is retired meanwhile would bring back [`retired-proof-misses-store`](bugs/retired-proof-misses-store.md) |
| Hard links for the default archive | Damage in the state must never reach an archived page |
| Send only what a file has grown by | With the repeats gone, it would save a coarse summary's pages, which are a small part |
| Let a standby's claims stand in for its pings | A replica that is cut off may go on refusing claims, and the ping is what moves the standby on |
| Timer slack for the main thread | It delays every timer, and the threads that it starts inherit it |
| Another allocator, or link-time optimisation | [They have been tried](turns.md#allocators-and-the-build) |

We had guessed that state was cloned or compared whole on each tick. No such function had over 0.6% of an idle profile.
Nor is there much to gain in a start: 16 areas restarted in 0.19 of a storm, and the main thread took about 35 ms more than in a calm cycle.

## What stands in the way

The 5 ms that are left come to 0.8 of a core for 158 pairs. Each second an active copy still ticks, looks whether its output files have gone, adds a heartbeat to its journal, ships that, lists its folder, and reads its outputs for each reader.
A standby claims the area, asks the active copy and pings the registry. Each of those backs a promise of seconds, and each call to a disk needs another thread, since it may hang. Only fewer processes would cut that by much.

**Memory.** On 24 areas, private memory rose from 44 MB each in 0.6.0 to 56 before these changes, which leave it there. By a sampling allocator, about 3 MB of that is live at the peak:
further copies of the day, for the enrolment's limits and for a coarse summary, and the tracer's buffers. We take the rest for free heap, which an area gives back after 30 s without a summary.
