# Ramps and N-1 on national grids

## The problem

With ramps and every branch's outage, 1,354 buses took 31 s on 32 cores, and 9,241 had no schedule in 90. Nobody had profiled it.
[The manual](../docs/internals/optimiser.md#large-grids) has the design, and [the figures](earlier-figures.md#national-grids) the result.
The machine at hand was too busy for timing, so most figures here count steps, often on a part of the day. Rounding alone moves a count by two or three.

One solve on 1,354 buses took about 75 steps of each period alone, 32 to join the plans, 37 of the whole day and 7 to settle. The check then found one surprise.
Four more proofs followed, of 40 settling steps each, and then the day was solved again for a concession. **The band, which we had blamed, was 2% of the CPU there,** though all on one thread.

## What was kept

| change | its own gain |
| --- | --- |
| Don't solve the plans. They cost at least what they would at the day's prices | 28 joined steps and about 30 alone. The savings show as 83% of the true ones on 1,354 buses, and as 97% on 14 of its periods |
| Join the periods at a high barrier, not from flat | 4 joined steps against 14, or 2 against 35 on 9,241 buses |
| With the last cycle's guards, search for no suspects | A round of 0.3 s on 1,354 buses, and of 7 s on 9,241 |
| A contingency that is already lost is no surprise | The four proofs. One near collapse had moved a flow by 108 MVA |
| A proof waits for broken guards and gradients, not only the gap | Three futile proofs in one run |
| Ten times the barrier on a guard | 36 steps became 27. At 4 times it was 29, and at 50 times 46 |
| Leave a late collapse to the next cycle, unless its period is one of the first two | 37 steps on six periods of 9,241 buses, against 51 and 78 on eight. **It costs** security in periods that nobody follows yet. They are named |
| Keep concessions from cycle to cycle | One solve a cycle, from up to five. On 1,354 buses a second solve secured 5% more periods, and no more contingencies |
| The band by cyclic reduction | Three times the work, but on all cores. With 512 ramps held, one thread needed seconds a step |
| Ramps read and change a solve half way, along their paths, eight to a vector | Half of the solves in a step. Not timed alone |
| Leave out angle limits that a rating implies | A quarter of an iterate's bytes. Not timed alone |
| If the last cycle's savings were slight, bring the areas in later | 27 whole steps became 19 on 2,869 buses, for 5 joined ones. Where areas move the prices, 28 became 35. [Since removed](corridors.md#what-lost) |
| Ten times the error in the coupling, until near the end | At that error throughout, 144 rounds became 81 in as many steps |

## What lost

| tried | result |
| --- | --- |
| **Start from the last cycle's iterates,** saved part of the way (`alternatives/national-warm-iterates.patch`, an excerpt) | We expected to halve the steps. The day took 20 to 23 against 22, since six short ones went on the change in load. A period's first steps alone cost less than those six. The plans took 19 to 25 against 26 |
| Step past the few limits that block, and clip those (`alternatives/national-clipped-steps.patch`) | Three times as far: 20 steps against 22. Ten times: 27. A hundred: no end |
| Hold the most elastic ramps, not those with most grip | It jammed |
| Hold at most 64 | 24 steps against 22 on 1,354 buses |
| More damping of the areas, more give at their buses, or other shares of the way to a boundary | No fewer steps |
| Give up a limit against collapse that was never kept | Two more contingencies were lost, in the one run |
| Huge pages | Nothing |

## Roofline

On the 32-core machine 16 threads take 3.2 s where 32 take 3.0, and the profile is of loops that stream. We read that as memory being the roof.
A joined step on 1,354 buses passes over each period's iterate eleven times and its factor six, which is about 2 GB in 34 ms, or 60 GB/s. So only fewer steps or fewer bytes help.

- Directions in single precision would save a fifth of each limit's bytes, and fusing passes about as much where a period fits the cache.
- One check of 9,241 buses is 150 CPU-s on Zen 5. Under 20 s would need a third of the steps as well.
- Steps are short where one guard's price crosses from nothing to its penalty. A period could take such steps alone.

## Left

With 96 periods, some period always had a late surprise, and held up the rest. [Finishing them apart](corridors.md) followed from that.

## The plain solve

On the same 380 summaries, in turn on 32 cores, it took 0.52 to 0.62 s, and 0.3.0's took 0.55 to 0.66. So the optimiser is no slower. **It was not halved.**
Its 23 steps take 16 ms each, on 16 threads or 32. The bound takes 87 ms more, since a team needs ten centring steps on average, and four of 51 start again. Regrouping the few slow areas might save a tenth of the solve.

A second attempt counted teams' factorings, of which the solve has 2,032 in 20 steps, and 597 of those for the bound. Nothing was worth keeping.

| tried | factorings, steps |
| --- | --- |
| A floor under the areas' products, in place of centring after a short step (`alternatives/area-product-floor.patch`) | 1,903 to 1,933, in 22 or 23 |
| The same with that centring | 2,033 to 2,090, in 20 |
| Laggards aim at 0.4 of their mean at most | 2,059, in 20 |
| The bound centres each area at its own barrier | 1,903, in 20, but it only just proves 99.96% |
| The bound takes predictors, or shorter steps | 2,145 to 2,288 |
| The bound stops after six steps | Useless: under half of the cost |

## The deadline

Joining the plans never hurried, and the last check always ran. Now the day's steps end at half of the time to publish, settling at three quarters, and the check at seven eighths.
What is unchecked then is named. Before, a hurried check called a hard contingency one with no power flow, which could be false.
Only each period's own solve on plan can't be cut short, since there is no schedule without it. If guards keep it from balancing, it does without them.
On eight overloaded cores, 9,241 buses with 280 s to publish had a schedule after 247. It was the worst kind: a ramp was passed by 976 MW, and no contingency counted as secured.
