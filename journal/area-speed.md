# The area's time around its summariser

## The problem

With outputs written, the cycle after a storm took 8 s for 380 areas on 32 cores. Each millisecond that every area spends is 12 ms of that.

## Rooflines

For a mean area: 1,750 buses, 1,000 flexible devices and about 15 MB of evidence. The roofs are estimates, at 5 GB/s for copies
through the page cache, and 0.1 ms to make a file. Measured figures are processor time by `perf`, in 72 areas on six busy
cores with AVX-512. Of these, only the power flows and blends depend on the vector width, and with AVX2 their roof doubles.

| update | work | roof, ms | measured |
| --- | --- | --- | --- |
| notice and parse | a poll, and one forecast | 0.3 | 2 |
| make the day | 700 stores by 96 periods | 0.3 | 1.6 |
| write evidence | 15 MB | 3 | 11 |
| encode and save | 2 files, no sync | 0.5 | 3 |
| calls | a withdrawal beside the work, then a submit: one round trip in series | 0.3 | 3 |
| the allocator | | | 29 |
| tracer and prover | | | 450 |

| delivery | work | roof, ms | measured |
| --- | --- | --- | --- |
| calls | the schedule comes with the news, then a report: one round trip after publication | 0.3 | 3 |
| read evidence | 15 MB, of which a blend needs a tenth | 0.3 | 4 |
| decode and blend | 5 witnesses by 96 periods | 1 | 5.5 |
| power flows | 3 a period | 2 | 5.5 |
| the rest of verifying, with the allocator | | 0.5 | 9 |
| `now.csv` | 2 files, 50 kB | 0.3 | 0.5 |
| the day's files | 200,000 numbers, 6 MB | 2.5 | 7 |

So verification was about five times its roof. [A second pass](#a-second-pass) took a sixth to a third off it.

## What changed

| change | gain |
| --- | --- |
| Ids and times are rendered once, each number once for both files and in fixed point | The day's files take 7 ms. Not measured apart from the next row |
| No sync of outputs, evidence, proofs or results | 4 small syncs a cycle, after the outputs, where there were 15 or more over 25 MB |
| Charges are compared to a watt-hour, only for stores that are on, and without making strings. A reading reparses no other file | The next cycle took 82 ms an area, not 112. A third of the areas had verified and summarised twice, for a store behind an open tie |
| The next cycle's day waits for a turn | 5 ms an area moved out of the others' verification |
| One descriptor for each pack, not each page; a status that is only "working" is written late | Not measured alone |
| The schedule is asked for when the gate closes, and work starts before the withdrawal is answered | A round trip each. Not measured alone |
| A turn's end wakes the next in line | See below |

**Turns.** Waiters slept for a time that grew with their place in the queue, and a sleeper whose turn had come still counted as
working. With jobs of 20 ms, cores were 9 to 17% idle. The board is now mapped, and whoever changes it wakes those whose turn it is.

**Idle cores.** A summary hands part of its walk to a new thread while the board has fewer claims than cores. A fixed number
of threads costs every area in a storm the cold starts, about 8 periods' work each.

## What didn't pay

mimalloc, preloaded, for the allocator's 6%. On 380 areas and 32 cores with AVX2, three runs each: storms of 12.6 to 13.2 s against
11.5 to 13.9, next cycles of 3.9 to 4.0 against 3.4 to 4.1, and 37 GB against 27. Its page faults took back what it saved.

Writing outputs over the files before last would save making files and pages, but a slow reader would see one change under it.

## A second pass

Figures are processor time in ms, for the scheduler's own setpoints in 48 realistic areas, with the evidence in memory. Old and new ran at once.
On one shared core the mean fell from 19.0 to 16.1, and on separate ones from 15.4 to 10.3. The parts are from profiles.

| change | gain |
| --- | --- |
| Witnesses borrow a page's bytes from a buffer that is used again | about 0.5 |
| Injections are transposed in registers | 0.5 to 1 |
| Energy limits are checked store by store for eight periods | about 1 |
| Poles with a solver's noise for a weight are not decoded | 0.2 |
| The slow search takes looser flows, and refits no far triangle | The slowest of 760 verifications: 65 to 54, then to 30 |
| A second try takes the first one's blends | Lost in the noise. By the profile, under a tenth of areas need one |
| Rows are rendered with a cursor and no branch on the number | About 7 to 4.3 alone, but no gain showed in a busy drill |
| The day's files have their room reserved | Replacing 4 MB took 1.3 ms, not 5.2: ext4 writes a file out when it is renamed over another |
| The folder is watched through `F_NOTIFY` | A tenth of the wake-ups. The storm's kernel time went from 47 to 40 an area |

On a quiet 32-core machine with AVX2, publication to the last result went from 0.82–1.00 s to 0.70–0.95 s, against an aim of 0.25. Verifying is only half of that
time. The rest is the first outputs, the calls, the registry, and the readings that the drill delivers in answer, at 1 to 3 ms each.

**Not built.** Reading only the bundles that a blend needs would save about 1.7 ms, since it needs half of them, and would take a new form of page with a checksum
for each. Opening the pages while the scheduler solves would save about 5, but they would be cold again, and on one machine it would slow the solve.

**The allocator again.** It is 4.5% of a summary and 9% of a next cycle, at 170 ns a call. We took that for glibc's search, but it is mostly cache misses, which any allocator has:

| allocator | share of a summary | of a next cycle | peak, MB |
| --- | --- | --- | --- |
| **glibc** | 4.5% | 9.2% | 66 |
| a cache of freed blocks for each thread ([the patch](alternatives/area-block-cache.patch)), against 4.2% beside it | 4.6% | | 7 more |
| mimalloc up to 1 kB | 4.6% | 6.5% | 71 |
| mimalloc up to 8 kB | 3.5% | 6.9% | 75 |
| mimalloc throughout | 3.2% | 5.6% | 137 |

## Memory

The peaks of 380 realistic areas added up to 31 GB with up to six threads, and to 26.6 with four. Most were set at the cold start, when the first areas on the board saw idle cores.
A first summary now takes more threads only if it needs over 4 s. That brought the cold start's sum from 25.9 to 23.6 GB, and the whole drill's to 25.9, on a machine
so loaded that every summary looked slow. **The release's 18 GB is still missed.**

On saturated cores a realistic area peaks at 61 MB in the mean, of which 19 are the program's shared pages. The release's mean was 47. Of a 2,500-bus area's 40 MB of
heap, the prover has 12, the tracer 6, the day's poles 4.5, the outer bound 3 and the day 2.7. The warm lanes for the next cycle add 1 to 2.
