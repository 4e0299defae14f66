# The scheduler's optimiser

## The problem

A day has 96 periods, 380 areas with about 70 facets a period and 193 links each, and a grid of up
to 1,354 buses. As one linear program it took HiGHS over 180 s, and the gate allows 2 s. Links join
an area's periods and the grid joins a period's areas, so neither split is free.

## The choice

| design | verdict |
| --- | --- |
| A linear grid model, checked and corrected by AC power flows | Not built. Each correction is another solve, and with generators' voltages fixed it reports overloads that a real dispatch avoids |
| ADMM, or prices on the links | Not built. Both give the last 0.1% slowly where an area sets the price behind a full line, and that is the case that matters |
| One interior-point method over the AC equations, with each Newton step split both ways | Built. A period of the 1,354-bus grid takes about 1 ms a step, so the exact equations cost little |

Two parts of it are real trade-offs, so both sides were built. These are real summaries of 380 areas
(seed 5), on one core of a busy machine. Steps and rounds repeat exactly, and seconds don't. The
patches apply to the code before "Run the optimiser in SIMD lanes, on half the memory".

| variant | generated grid: steps, rounds, s, kept | 1,354 buses |
| --- | --- | --- |
| As shipped then | 28, 563, 11.5, 99.93% | 22, 45, 13.1, 99.95% |
| No conjugate gradients (`alternatives/scheduler-no-coupling.patch`) | 70, 0, 17.7, **92.6%** | 22, 0, 12.9, 99.95% |
| One step length for all (`alternatives/scheduler-common-step.patch`) | 65, 1314, 30.2, 99.95% | 44, 194, 22.0, 99.93% |

The coupling matters only where areas move prices. A common step is what the theory covers, and it
takes twice as long, because one facet in three million stops everyone.

## What was tried on the way

- **Facets one at a time** (the commit "Add the optimiser and the generated transmission grid") cost
  25 CPU-s a solve. Eight at a time, with a period's columns in one vector, it was 16.
- **One barrier for all.** A few periods jammed with steps of 0.01, and 100 steps weren't enough.
  Letting a block that lags keep its own barrier gave 48. A higher barrier for a small grid, and a
  corrector weighted by the root of the predictor's steps, brought real summaries from 49 steps to 27.
- **Gondzio's correctors**, for each block and for the whole, never converged within 50 steps. They
  were tried without keeping the better direction, which may be why.
- **Starting areas near their plans**, to match the grid's warm start, took 41 to 43 steps against 33
  from the centre.
- **Fixed damping for areas.** The value that halved the rounds on the generated grid stalled the
  1,354-bus one, where Q's price is tiny. It now follows the rounds.
- **Iterating until the grid balanced** took 10 to 14 more steps for the last 0.02% of the savings.
  Holding the areas and settling each period alone takes about one step's time.

## On 32 cores

One core took 11 s, so the guess for 32 was under half a second. A drill measured 3 to 8.6 s.

- glibc grew each thread's heap by a page or two, with 95,000 `mprotect` calls in two solves. Padding
  the heaps left 48.
- With rayon, 32 threads were slower than 16: 4.6 to 7.0 s against 2.3 to 3.0 s, for a day of 26 steps
  and 976 rounds. Each round is three phases of under a millisecond, and the pool slept between them.
  Threads that spin, and keep to their own items, replaced it in the commit "Run the optimiser's
  phases on spinning threads".
  On 8 cores a solve fell from 2.45 to 1.34 s. With other work on the machine, 16 such threads took
  1.2 to 1.7 s and 32 took 2.0 to 3.0 s, so 380 areas get 16. They weren't compared on an idle one.
- An idle standby saved little, and taking over cost 5 s, since it had to fetch 113 MB first. Both
  schedulers now prefetch.

## Fewer bytes, fewer rounds

A solve took 16 to 20 CPU-s on a busy machine. One area's step cost 1.8 µs a period while it was
prepared, in the cache, and about 12 µs in the joint solve. So memory was the limit, not arithmetic.

- **A period to a lane** replaced eight facets to a vector. A facet keeps only its slack and
  multiplier, and its normal is an `f32` where that is exact. The grid's limits went into lanes too.
  On the same day, 8 threads took 0.72 s against 1.48 s. The guess from counting operations was five
  times better: a core draws only 5 to 9 GB/s here.
- **Waiting threads sleep** after 0.2 ms. Spinning was a third of the schedulers' CPU in a busy drill.
  On a quiet machine, waiting 3 ms instead is up to 10% faster. 32 threads are still slower than 16.
- **The steps** were then tuned on three fleets of 380 and one of 1,520. Small changes move a run by
  two or three steps either way, so only what helped on all of them was kept.

| tried | steps and rounds on seed 11, with those of its own baseline | kept |
| --- | --- | --- |
| An area centres itself after a short step, with its exchange held | 21, 657 against 29, 1,138 | yes |
| The same up to three times, or with less damping | 20 to 25 steps against 18. At 1,520 areas, 45 to 70 | no |
| At most 10 rounds a search, and areas step 85% of the way | 20, 258 against 19, 386 | yes |
| At most 5 rounds | 27, 240. At 1,520 areas, 39 steps | no |
| A jammed period gets three times the barrier | 20, 291 against 22, 412. At 1,520 areas, 20, 288 against 26, 638 | yes |
| A jammed period centres itself | 20, 314. Nothing on top of the last | no |
| Little damping and long searches | 23, 1,300 against 20, 517 | no |
| Each facet's multiplier clipped on its own, in place of a dual step | 36, 2,054 against 29, 1,138 | no |
| No search for the predictor | 27, 537 against 20, 470 | no |
| A fixed centring of 0.3 at most | 40, 1,977 against 29, 1,138 | no |

The higher damping that suits congested days stopped the proof on days with negative prices, so
concavity alone now raises it only to 0.003. Of 16 such days with stand-in summaries, two still end
unproven, with 99.99% of the savings kept. None did before.

Two things were not built.

- **A solve before the gate.** A `ready` gate closes as the last summary arrives, an interior-point
  method restarts poorly from its own answer, and on a shared machine it doubles the CPU.
- **Starting a period's plan from its neighbour's.** It would save about 7 of 20 steps of a part that
  is under a fifth of the solve.

## Beyond 380 areas

On eight cores, 1,520 areas took 4.1 to 6.8 s, and we guessed that the iterates had outgrown the cache. They hadn't:
an area's step cost the same at both sizes. Of 30 CPU-s, 14 went on 611 rounds of the coupling, and 6 on four proofs.
Searches cut off at ten rounds left the last steps inexact, so the gap closed while the proof kept failing. With exact
steps, even a hard fleet needed only 16.

So rounds had to become cheap enough to afford 30 a search near the end. The design before this one is the parent of
"Optimise eight areas at a time, and settle from a loosened iterate".

| change | effect at 1,520 areas |
| --- | --- |
| Links in lanes across eight areas, with the coupling's numbers in `f32` | The areas' side of a round fell from 20 to 5 ms |
| The grid's factor copied to `f32` for probes, with explicit SIMD for its blocks | Its side fell by about 40% |
| Normals as `i16`, multipliers as `f32`, and slacks worked out again | 144 bytes a row, from 288. With the lanes, the areas' part of a step fell by about 40% |
| Up to 30 rounds near the end, and a more exact predictor | 16 to 20 steps, from 24 to 27, and mostly one proof |
| A period that can't settle raises its barrier, where it had started flat | 8 steps, from 16 |
| No work on columns that no facet joins | 5% |

Old and new were run at the same time on one thread each, on a busy machine. Seeds 721 and 722 were never used for tuning.

| fleet | CPU-s before | after | steps and rounds before | after |
| --- | --- | --- | --- | --- |
| 380, seed 721 | 4.1 | 2.2 | 18, 224 | 16, 258 |
| the same on 1,354 buses | 6.0 | 4.0 | 19, 39 | 19, 35 |
| 1,520, seed 712 | 31.2 | 9.6 | 25, 600 | 17, 425 |
| 1,520, seed 722, one after the other | 25.3 | 10.1 | 25, 581 | 20, 483 |
| 3,800 small ones, seed 714 | 124 | 43 | 33, 1,324, and only 99.76% kept | 25, 1,108 |

These were tried on two fleets of 380, which took 15 and 17 or 18 steps as they stood.

| tried | steps | why it lost |
| --- | --- | --- |
| No predictor, and a fixed centring | 21 and 28 | A step would cost a third less, which only breaks even |
| A rough search for the predictor | 19 and 25 | The corrector's second-order term needs the true direction |
| Starting areas nearer their plans, or their likely answers | 21 to over 32 | They start off centre, and never recover |
| A dual step for each period of an area | 15 to 18, and 20 to 23 | The links' multipliers fall out of step with the facets' |
| Clipping multipliers in place of centring | 16 and 20, or no end | A floor does nothing, and a ceiling spoils the gradient |
| More give at the sites, to steady the prices | 16 and 22, or no end | The imbalance that it allows is paid for in settling |
| A higher barrier for an area whose bound jams | | It ran away: raising the target shortens the step too |

We removed the restart of an area whose bound jams, as it seemed unneeded. On small areas the bound was then up to
3,800 times too loose, so it is back, with a test.

Solving before the gate was again not built. It could save only the first seven or so steps, which are the cheap ones,
and the schedule would depend on the order of arrival. Dropping far facets was not built either: facets are now a sixth
of the time, and each step must still check them all. What would help most is a preconditioner that knows how a
congested pocket's price level moves across periods, since rounds still grow with the fleet.

## The size of a summary

Summaries took 104 MB a cycle as `f32`. Packing each column in blocks, as distances from the block's
least value, made the same summaries 76 MB. With facets rounded inwards to a lattice, and fewer of
them, they take 33 MB. The packer finds each column's grid by itself, so the format puts no rule on a
producer, and loses nothing. A general compressor was not measured.

## Wrong answers that were found

- A scheduler whose clock jumped an hour ahead published 17 schedules in the time of two, on a
  shortened clock. Its monotonic clock alone would not survive a restart, so gates go by the median
  of its clock and the replicas'. The same jump now changes nothing.
- That left the gate's stamp, which one replica writes. With its clock a day ahead, there seemed to be
  no time to publish, and 97 periods were skipped. A stamp now counts as no later than the agreed time.
- A small complementarity gap passed for optimal while an area was still far from its best response:
  a shortage of 15 MW came out as 36. The loop now stops only on the proven bound.
- The 1 kW balance tolerance passed for a saving, and put the cost 0.02 under Ipopt's optimum.
  What is left over is now charged at its price.
- Prices were read after settling, when no area can set one: 47.6 where 30 was right.
- An overloaded grid crawled, because its prices must climb to the penalties. A period that jams now
  starts again with a barrier a thousand times higher.
- A linear voltage penalty preferred 1.9 pu to shedding load. It now steepens.
- With no load of its own, the grid has negative prices, and the iterate chased losses until settling
  left 1.5 MW unserved. Such periods are now damped until they balance.

## Checks

The monolithic test once found the bound above Clarabel's optimum, on 2 of 62 seeds, by 0.004% of the savings. The
comparison was wrong, not the bound. It linearised at the published voltages, and the bound one settling earlier. Two
linearisations are two relaxations of the losses, and neither optimum bounds the other. The test now uses the bound's own
voltages, with a hundredth of its old tolerance. On 92 seeds that optimum was above the bound by at least 0.008% of the
savings, and on the next Clarabel did not converge. Ipopt's optimum of the full AC equations was above the bound on all of
24 drills with real summaries, by 0.008 to 0.045% of the savings.

With no areas, the 1,354-bus case costs 1,258,844 an hour, and PGLib gives 1.2588e6. Nine IEEE cases
of 6 to 300 buses, each at an ordinary load and at about twice that, all ended optimal.

Below about a third of its load, the 1,354-bus case can't absorb its generators' minimum outputs. The
equations are then strongly concave, and the optimiser ends unbalanced after all of its steps, with
96% of the savings proven. The schedule is still inside every set, and says what is unserved.

## Later entries

[The transmission grid](transmission.md) covers what a case can hold, and violations. [The solve](solve.md) covers wider
summaries, the worth of stored energy, and what was tried before the gate.
