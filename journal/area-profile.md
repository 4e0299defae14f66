# Where an area's time goes, and what follows a storm

## The problem

In [the national run](national-cycle.md) the areas' machines stayed busy for 35 s after a storm's last summary, and seemed 14 to 18% busy when idle.
Later storms cost more than the first, and the last result came later after the gate than on 0.5.0.

## The profile

These are milliseconds an area, by `perf` with frame pointers, on `73cb5446`. The drill was `bench/cycles.py --areas 48 --seed 11 --storms 2 --calm 2 --every 20`, once, on five Zen 5 cores of a busy machine.
Four fifths of the areas get weather. The roofs are the estimates of [earlier](around-the-summary.md#roofline) [entries](flat-profile.md).

| | the second storm | a calm cycle | roof |
| --- | --- | --- | --- |
| The proof | 126 | 9 | A half to a third of that |
| The tracer and the poles | 91 | 10 | |
| The outer bound | 39 | 4 | |
| Packing pages, and the rest of the walk | 84 | 6 | |
| Set-up and links | 48 | 21 | 8 when calm |
| Verification | 27 | 19 | 8 |
| New outputs for the running period | 21 | 0 | |
| Output files | 10 | 8 | 4 |
| The allocator, and other calls into the C library | 54 | 14 | 3 when calm |
| The main thread, the kernel and the rest | 85 | 34 | 10 when calm |
| **Until the next cycle's summary** | **585** | **125** | About 110, and 53 |
| Afterwards, the later periods' cheapest outputs, with their files | 238 | about 170 | |

An idle area takes 1.5 ms a second, which for 125 areas is 2.4% of eight cores.

## What it explains

- **What follows a storm is the search for the later periods' cheapest outputs.** It starts after a lull of 2 s, and gives way to every summary and verification. It also runs after each calm cycle, so it is probably what looked like idle load.
  Its size here is two fifths of a storm, so it explains only part of the national run's 35 s, which we didn't profile. The search itself is 197 ms: the market 77, proofs 73, and rows and flows 32.
- **A later storm also finds outputs in force,** and must mend the running period's for the new forecast. That is usually 20 ms, but it was 3.2 s for one area, which was a tenth of the whole third storm.
- **After the gate,** an area now makes the first period cheap before it reports, which is 10 of verification's 27 ms. In two pairs of runs, the areas used 2.3 and 2.2 CPU-s from the schedule to the last result, where 0.5.0's used 2.1 and 1.6.
  That is about 0.1 s for 380 areas on 32 cores. So most of the second that was lost there is not the areas' work.

## What each change gained

A step of the mender ran a power flow for each of up to 96 moves, and solved a program with 204 dense rows. Times are all areas' milliseconds in the mender, over three storms, once each.
The two changes are in different parts of the profile, so each has its own row.

| change | 48 generated areas | 32 public areas |
| --- | --- | --- |
| A program starts with twelve rows, and gets only those that its answer breaks | 1,420 → 330 | 33 → 38 |
| Eight moves share a power flow, which starts from its own case's voltages. Only the 200 worst limits are worked out | 1,228 → 348 | 715 → 198 |
| The slowest area, with both | 2,583 → 655 | 295 → 75 |

That is 6% of the generated fleet's third storm, and 2% of all three. No more outputs were withdrawn.

## What failed

The search's proofs repeat a power flow that has just passed, which is 17 of its 197 ms. We skipped it for areas with no limits on their exchange, and gained nothing: the profile showed that generated areas don't qualify.
To skip it everywhere, the flow's exchange must be handed to the proof.

## What stands in the way

| item | at most | why it was left |
| --- | --- | --- |
| The later periods' proofs fill one lane of sixteen | 40 ms a cycle | The prover would need a period in each lane |
| The allocator | 9% of a storm | [Two](flat-profile.md#what-failed) [trials](turns.md#allocators-and-the-build) gained 1%, or cost memory |
| A calm cycle proves 4 to 12 periods | About half of its summary | [Fewer cost the schedule savings](levelling.md#why-the-shared-periods-were-undone) |
| The proof and the tracer walk every street | 1.6 times, by estimate | [It needs a new design](streets.md) |

**So a storm is about five times its roof, and a calm cycle over twice.** No other step has a twentieth of either to give.
