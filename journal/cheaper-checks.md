# What a national scheduler spends its cores on

## The problem

On [the national day](national-day.md) a schedule came 57 to 68 s after its gate. The profile gave 45% to "studies of outages" and, in a calm cycle, 37% to `Limited::solve`. Split by the second, it showed this:

| what | CPU-s | when |
| --- | --- | --- |
| The whole check of contingencies | 28 | In each solve, and that gate had three |
| The audit of branches | 30 | The same. It solved every one of the check's power flows again |
| The audit of voltages | 6 | The same. This was the `Limited::solve` within a solve |
| The last schedule's study with limits on Q | over 250 | Beside the next cycle's rehearsals, with a seventh to a half of the samples |
| glibc's allocator | | 11 to 20% of every phase |
| `Deliveries::doubts`, and each set's extremes | | 6% and 2%, on each heartbeat and each look at the fleet |

**Our wrong guess** was that the study took the solve's cores. It had threads of its own at the lowest priority, and had ended before the storm's gate. It fills the gaps of rehearsals, and the 37% was of a calm cycle's first seconds.

## Method

The dispatch of the national day (case2869, 4,583 contingencies, misses at 1,131 buses) was saved. Each part then ran on every twelfth period in one thread, old and new side by side on a busy EPYC, and the times are scaled to 96 periods.
Equal runs differed by up to a fifth. The *tight* day is the same dispatch with ratings of 85% and emergency ratings of 72%, in three periods.

## The power flows

| CPU-s for a day | before | after | tight, before | tight, after |
| --- | --- | --- | --- | --- |
| The check alone | 14.9, 17.0 | 12.3 | | |
| The check and the audit of branches | 32.2, 37.6 | 14.3 | 41.3 | 27.1, and 19.5 with the later changes |
| The audit of voltages | 5.4, 4.9 | 1.8 | | |
| The study with limits on Q | 208 | 85 | 179 | 72 |

Old and new found the same 63,164 loadings, 578 shortages and 13,765 breaches on the tight day. Loadings agree to 1e-5 of a rating, and the rest to 0.01 MVA.

| change | its own gain |
| --- | --- |
| **The audit's screen makes the pass, and the check reads it too** | 14.3 for both, where two of the new passes take about 25. The audit keeps its own marks and sizes, and compares the dispatch and the misses before it trusts an earlier screen |
| **Doubts are solved in the scan's own pass,** in a few dozen slots, and a bound with no square root spares most branches | 14.9 to 12.3 for the check alone, together with a tidier step |
| **Trials share the columns of released buses.** An optimum leaves many plants at a limit on Q, so a trial releases 16 on average and a corner 80. Each took a solve for each of them in every round, and inverted in scalars | Nearly all of the last two rows |
| The margins' sums stay in registers | 0.56 to 0.28 CPU-s on eight periods, with the scalar solves inlined |
| The study sleeps while a rehearsal or a solve runs, for its first five minutes | No CPU is saved. We didn't time what the solve gains |

## The allocator

A solve allocates millions of tables that are aligned to cache lines, and glibc searches the crumbs that each leaves. [Areas](turns.md) gained nothing from mimalloc, but their heaps are a hundredth of this one.
So only a scheduler uses it. These are single runs of the `gates` example through about two national cycles, and shares of the scheduler's samples.

| | allocator | kernel | peak, GB |
| --- | --- | --- | --- |
| glibc, with one arena a core | 14.7% | 4.4% | over 8.2, and still rising |
| mimalloc as it comes | 5.1% | 11.2% | 9.6 |
| **mimalloc, keeping free pages** | 4.3% | 6.3% | 9.7 |

- As it comes, it gives pages back after a second, and clearing them again took most of the gain. Only half of its heap then stayed on huge pages.
- The kernel's part is now the heap's growth in the first two cycles. In one run, on a machine whose memory was full of files, compacting it for huge pages took about 7 of a gate's 72 CPU-s. So free pages are kept for hours.
- **It broke `overloaded-day-outlasts-deadline`,** whose scheduler has 4 GB of address space. mimalloc reserved 1 GB at a time, and glibc still gave each thread an arena: 3.9 GB in all, against 2.1 before.
  With 128 MB at a time and one arena it takes 2.5. Its peak memory there is 2.2 GB, against 1.9.
- A small scheduler pays for huge pages: 46 and 74 MB in two scripts, against 36 and 44, and a third of a second more in the kernel on that full machine.
- Preloading conda-forge's library did nothing, since it doesn't replace `malloc`.

## Preparing the sets

Each summary is prepared once, as it arrives. What is left at the gate is the last second's, and teams that weren't full. Shapes with the same layout now share it, which we didn't time alone.
A calm cycle's summaries cost as much as a storm's, since each has moved on by a period. Starting from the last set's points would make a set depend on what one scheduler happened to hold, so it was not built.

## What stands in the way

After these changes and the single solve, a calm gate took 72 CPU-s. The steps were 34, the check with its audit 11, settling 8, the margins 7 and catching up 6.

The check takes 3.65 steps a batch, where its trials need 2.63. A whole step is about 230,000 vector operations and takes 70 to 100 µs, or two to three times what its arithmetic needs. Its profile is flat.

| not built | why |
| --- | --- |
| Stopping early for trials that are far from every mark | It might save a quarter of the check. But a sound allowance counts the mismatch in full on every branch, and any branch that is nearly full then sends every trial on. One for each branch would be a guess |
| Batching by the tripped branch's Thevenin reactance | At most a tenth of the check, by the steps above |
| Skipping a period whose dispatch hasn't changed | A dispatch already keeps its check, and a step of the whole day moves every period |
| Less of Newton's method in double precision | It takes 3 trials in 36,664 |
| Starting each of the study's rounds from the last | Steps are a third of the study, which takes 11 s of eight idle cores |
