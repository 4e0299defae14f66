# The ordinary cycle

## The problem

When the window moves on and the forecast is unchanged, one period is new. Yet with classes of store, the summaries of 380 areas took
5.5 s on 32 cores, where they had taken 2. A trace of why each period was dropped showed one cause: the first 8 to 15 had a new
anchor. The levelling was worked out afresh from each reading, and so differed a little in every period that it spanned.

Outer bounds and spare threads were suspected too. They hardly mattered.

## What changed

Figures are processor time by `perf`, in ms an area, for 16 plain areas of 500 to 3,000 buses with AVX2. The machine was busy, and runs
of one build differ by a fifth or more. So the small gains are those of the functions that changed, from one or two runs each.

| change | gain |
| --- | --- |
| A levelling goes on as it was begun, and only the remainder is added | 1 or 2 periods are proved, not about 13. From the last verification to the next gate, 280 became 103 (176 became 90 with AVX-512) |
| Kept periods keep their centres | The run's set-up took 29, not 37 |
| Each witness is blended to the voltage once, when it is decoded | The blends took 9, not 12 |
| The summary is packed once for its digest and for the registry | 2.5, in a storm too |
| A plain loop to unpack witnesses, and a charger's range without its whole period | Lost in the noise |

## What failed

Keeping the levelling in just those periods whose forecast was unchanged. What the others left undone then moved the first periods' anchors,
and one period kept only 97% of a cold run's area. Now a new forecast anywhere in the first half of the day starts the levelling afresh.

## Value

Each schedule's savings, over those when every cycle levels afresh, in drills of 6 areas and 24 cycles:

| fleet | build | first 8 cycles | lowest | all 24 |
| --- | --- | --- | --- | --- |
| seed 5 | the failed form, twice | 0.99 to 1.00 | 0.973 | 0.990 |
| seed 6 | the failed form | 0.99 | 0.933 | 0.970 |
| seed 6 | today's | 1.00 to 1.01 | 0.969 | 0.995 |
| seed 6 | today's, with the first period always proved again | 1.00 to 1.01 | 0.988 | 1.002 |

The gap opens late, and the stores then hold 3 to 9% more. A schedule's savings depend on what they hold, so this doesn't say which run
earned more. That needs the cost of the periods that were followed, which a drill doesn't report. A first period that is kept lacks the
haste of a fresh one's poles. Proving it again costs a second cold start, so it isn't done.

## Roofline

The roofs are estimates.

| step | work | roof | measured |
| --- | --- | --- | --- |
| the new period | one warm period | 8 | 28, since its lanes start cold |
| set-up | one period's figures and flow | 2 | 25, since both models, the plan's flows and the fingerprints are made for all 96 |
| links and packing | 700 stores by 96 periods, a few times | 2 | 8 |
| verification | 96 pages, about 6 witnesses and 3 flows each | 8 | 29: blends 9, flows 7, pages 4, the periods' figures 2 |
| the day's files | 6 MB | 2.5 | 14 |
| the allocator | | | 18 |

## Warm lanes

A run now keeps its lanes as they stood after the day's first and last periods, and the next goes on from them if it has six periods or fewer to prove.
A third of areas prove their first period again too. Processor time in ms, for the open periods and the links, old and new at once:

| areas | cold | last period warm | both warm |
| --- | --- | --- | --- |
| twelve generated, mostly ordinary | 51 to 56 | 31 to 37 | 27 |
| six hard ones, with a street mesh and long low-voltage grids | 167 to 211 | 92 to 120 | 62 |

At full `energy_use` the new period keeps 0.994 to 1.010 of a cold day's area, where a cold start kept 0.958 to 1.004. At a twentieth of it the
two are alike, except on one wide band with a thin set: 0.43 against 0.69, where its kept periods have 0.56.

On a quiet 32-core machine with AVX2, the plain fleet's next cycle went from 3.95–4.90 s to 3.66–3.81 s, and its last summary from 2.4–3.0 s to 2.0–2.2 s. The solve was 0.15 s slower in those runs.

## What is left

[The whole cycle](whole-cycle.md) and [the calm summary](calm-summary.md) took this further.

Set-up is now the largest part, and none of its pieces is over 5% of the cycle's work: the prover's model 4 ms, the outer bound's 3, the tracer's 8, the plan's flows 5 and the
fingerprints 3. The first two depend only on the wiring, but borrow the day. Keeping them needs their owned tables split from that borrow, so that no stale
forecast can reach a proof. The plan is the same in only three quarters of the kept periods, so keeping its flows would save 2.5 ms.
