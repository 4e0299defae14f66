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
(seed 5), on one core of a busy machine. Steps and rounds repeat exactly, and seconds don't.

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

## Wrong answers that were found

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

With no areas, the 1,354-bus case costs 1,258,844 an hour, and PGLib gives 1.2588e6. Nine IEEE cases
of 6 to 300 buses, each at an ordinary load and at about twice that, all ended optimal.

Below about a third of its load, the 1,354-bus case can't absorb its generators' minimum outputs. The
equations are then strongly concave, and the optimiser ends unbalanced after all of its steps, with
96% of the savings proven. The schedule is still inside every set, and says what is unserved.
