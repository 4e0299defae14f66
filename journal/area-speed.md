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

So verification is about five times its roof. Reading only the witnesses that a blend needs is the next step there.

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

## What is left

In a cycle with no weather, 95 periods are kept, yet the run's set-up works on all 96: 23 ms, in six pieces of 1 to 3 ms
(the plan's flows, fingerprints, two models, the anchor, the centres). The one new period starts cold, for 13 ms.
