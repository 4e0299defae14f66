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

**Largest first** (now [slowest first](early-gates.md#order-and-threads)), because the storm ends with its last area, and a large area that is also slow needs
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

The area first got its huge pages by starting itself again with glibc's tunable set. But glibc 2.36 made no
`madvise` call in 8 of 30 such starts. The area now makes that call itself, on room that the heap keeps. In two
runs side by side on ten areas, that took 16.6 and 17.0 s against 17.7 and 17.4 s, with the same peak.

## Memory

Drills write no outputs by default, which hid that a live area peaked at 131 MB, not 74. It copied all
its evidence into one file at each schedule, read that back at each new input, and built its output
files in memory. It now keeps the pages where they are and streams the outputs, and outputs add under
1 MB. Four threads took 150 MB, so the default is one.

An area with an archive still packed its evidence through memory. Over six gates at 3,000 buses it peaked at
119 MB and archived 95 MB. Copying the files, together with a smaller prover, made that 63 and 23 MB.

Three areas of 3,000 buses then peaked at 73, 61 and 58 MB, so 60 is still missed. By heaptrack, the worst has:

| what | MB |
| --- | --- |
| the program and its libraries, which areas share | 18 |
| holes in the heap | 7 |
| the prover | 15 |
| the tracer and its model | 16 |
| the day, and the inputs that it came from | 8 |
| the rest | 9 |

Mapping every block of over 128 kB apart saved 1 to 8 MB, and cost 8% more processor time. Dropping the program's
pages before each summary would lower the figure and free nothing, so we didn't.

Threads share an arena in fours. With three threads, one arena in place of three took the peak from 161 to 134 MB,
for 1% more processor time. With eight threads on one, the time rose by 17%.

## What an area costs beyond its summaries

Shares of all processor time from the weather to the last result, for 48 areas on four cores, by `perf`:

| what | % |
| --- | --- |
| full summaries, with their allocations | 67 |
| replicas, schedulers and the drill | 19 |
| coarse summaries, and the set-up that both kinds share | 6.4 |
| verification | 2.0 |
| polling the input folder | 2.0 |
| taking turns | 1.4 |
| calls to the registry | 1.1 |
| reading input, building the day, saving proofs and results | 0.6 |

We had suspected parsing, evidence and idle cores. None matters: in a storm of 380, cores were at most 6% idle
until the last summary. The zeroing of fresh huge pages falls mostly in the first summary, before the storm.

## Busy areas

Wall times couldn't say whether areas that are updated five times a second hold up the others. Over eight pairs of
drills (`bench/stragglers.py --only churn --areas 40 --seed 31`, four busy cores), the slowest of the others took
1.07 times as long, with a standard error of 0.10.

So we counted all the processor time spent until the last of the others was saved, as a multiple of their own. Other
load hardly moves that. For 60 areas on five cores, it was 1.16 to 1.23 in four calm drills, and 1.17 to 1.19 in four
with three busy areas. Those three used 4 to 5% as much as the others, and 5 to 6% when calm, since their full summaries wait.
