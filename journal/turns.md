# Many areas on one machine

## The problem

With 380 areas on 32 cores, the kernel advanced 300 summaries at once. Each finished near the end of
the storm, and a gate 5 s after it left 57% on fallback. Niceness was meant to put verification and
coarse summaries first, and didn't (see [the area process](area.md)). It couldn't have done much: the
steps between 15 and 19 give a weight of 2.4, against hundreds of threads.

Every figure here is from a 32-core virtual machine that other work kept busy. So variants ran at the
same time on the same cores, and are compared by processor time.

## Who goes next

| option | why not, or why |
| --- | --- |
| `SCHED_IDLE` for full summaries | It gives two classes and no order, a thread can't leave it without privilege, and any other load starves it |
| One `flock` for each core | A killed area lets go, but a paused one holds its core for ever, and waiters have no order |
| The first area acts as broker | It needs an election, and a way round a broker that is paused |
| Start when `/proc/loadavg` shows an idle core | No order, all start at the same instant, and other load starves every area |
| **Leases on a board in shared memory** | Chosen. No process holds anything that another waits on for over a second |

Only the last was built. Each claim reads 16 kB and writes 16 bytes for every 10 ms of work. Waiters
first looked again after 8 ms for each round ahead of them. With the folder polling, that kept about
0.55 of a core busy waking threads, so the wait now also grows with the time already spent.

**Largest first**, because the storm ends with its last area, and a large area that is also slow needs
the earliest start. Smallest first would give a lower median.

**Restless input goes last.** Nineteen areas updated five times a second would otherwise take about
19 cores for coarse summaries that are never saved. A pause before starting would also do that, but
would delay them on an idle machine too.

We paused 24 of 48 areas on four cores 0.7 s into a storm. Every other
area had a summary within 2.1 s of the storm's start, and only paused ones fell back.

A gate 5 s after a full storm of 380 areas with heavy tails now leaves 9 on fallback. On 48 areas and
four cores, run side by side, it left 21 before and 3 after. A cheaper coarse summary shares the credit.

## Why a summary costs more in a storm

We guessed that processes evicted each other's caches, and that turns would recover much of the factor
of 1.8. They don't. Twelve summaries on one core took 22.9 s one after another and 22.4 s all at once
(means of six, each from 19 to 28 s). The same work varied that much with what the other cores were
doing, so the cost lies between cores: shared execution units, last-level cache and memory. Turns buy
order, not throughput.

So summaries no longer ask the kernel for slices of 100 ms, which were meant to spare the caches. Beside
other load, three of 380 areas then took 2.5 s to finish a verification of 20 ms, while the others'
next summaries ran. With the usual slices, the last result of two gates came 0.6 and 1.0 s after
publication, in one run.

## Allocators and the build

`summarize` on 18 generated areas, with all variants of an area on one core at once:

| variant | CPU, s | mean peak, MB | page faults |
| --- | --- | --- | --- |
| glibc, twice | 27.9, 27.8 | 59 | 229,000 |
| **glibc on huge pages** | 25.8 | 61 | 54,000 |
| and never trimming or mapping | 25.7 | 66 | 22,000 |
| and a larger thread cache, or no fast bins | 25.8 | 66 | 22,000 |
| mimalloc ([the patch](alternatives/mimalloc.patch)) | 25.7 | 86 | 12,000 |

mimalloc's gain is its huge pages: without them it saved 0.4%. In a drill it raised an area's peak from
69 to 113 MB. jemalloc wasn't tried, since it needs `make` to build. Fat link-time optimisation with one
code generation unit gave 20.50 s against 20.53 s, and took seven minutes to build.

Huge pages at first seemed to gain nothing in a drill. The area called `malloc_trim` after each task, which
punched holes in them: the first summary had 41 of 46 MB on huge pages, and the second 18 of 50. One
area of 2,000 buses over four storms, three runs in all:

| variant | CPU, s | peak, MB |
| --- | --- | --- |
| small pages, trimmed after each summary | 16.0 | 53 to 56 |
| huge pages, trimmed | 15.6 | 55 to 58 |
| **huge pages, kept** | 14.7 | 57 to 61 |

The price is that an idle area of 3,000 buses keeps about 45 MB of heap, not 12.

## Memory

Drills write no outputs by default, which hid that a live area peaked at 131 MB, not 74. It copied all
its evidence into one file at each schedule, read that back at each new input, and built its output
files in memory. It now keeps the pages where they are and streams the outputs, and outputs add under
1 MB. Of the 68 MB left at 3,000 buses, 15 are the program's own file, which areas share, 11 the model
and warm start, and about 40 the solver's working memory. Four threads took 150 MB, so the default is one.
