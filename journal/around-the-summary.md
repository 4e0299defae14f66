# A calm cycle, around the summary

## The problem

A calm cycle was to be twice as fast as 0.5.0's, and three times with end charges. **Both are missed.**

These are three runs of `bench/cycles.py --seed 11 --restart`, with 380 areas on a quiet 32-core EPYC. 0.5.0 ran in turn, but never ended its three storms within the 200 s allowed, so it gave no figures.
An earlier run on seed 1 had 4.4 to 4.9 s for its calm cycle, 1.6 to 2.1 s from the gate, and 19.2 GB. So the calm cycle is probably still slower than 0.5.0's.

| | |
| --- | --- |
| The first storm | 14.9 to 17.5 s |
| The third, against the first | 1.12 to 1.20 |
| The calm cycle | 6.8 to 7.1 s |
| From its gate to its last result | 2.9 to 3.4 s |
| The areas' processor time in it | 86 to 92 s |
| Private memory in the first storm, and in the third | 16.3 to 18.0 GB, and 21.8 to 22.1 |

With 24 areas of seed 11 on four busy cores, the areas' processor time in a calm cycle was 0.53 to 0.63 of that of `3ab0db88`, and 0.44 to 0.64 with end charges. With end charges it was 1.1 times 0.5.0's.
With 14 s between cycles, which counts the search for later periods and the idle time, it was 7.0 to 8.7 s, against 13.6 for `3ab0db88` and 3.2 for 0.5.0, which has no such search.

## Roofline

Milliseconds an area in a calm cycle, by `perf`, for 24 generated areas on four cores of a busy machine. The profiler adds about a sixth. The roofs are estimates.

| step | at first | now | roof | the roof's work |
| --- | --- | --- | --- | --- |
| The open periods | 73 | 39 | 18 | three, at a storm's pace |
| Set-up, links and packing | 27 | 27 | 8 | the centres, and two passes over 700 stores by 96 periods |
| Verification, and the first period's cheapest outputs | 21 | 18 | 8 | a quarter of the blends, one search and one proof |
| The day's output files | 9 | 10 | 4 | 7 MB |
| The stores' states, and the readings | 18 | 10 | 2 | once each |
| The allocator | 15 | 12 | 3 | |
| The main thread, other files and the kernel | 38 | 40 | 10 | a dozen calls, and as many syncs |
| The area | 202 | 156 | 53 | |

The first column is a mean over seven cycles, and the second over four, so the first row's gain is overstated. [The levelling's entry](levelling.md) has a fair comparison.

The registry and the schedulers add about 85 ms an area, and 0.5.0's area takes about 118 without the profiler. So even an area at its roof would make the cycle only about 1.5 times as fast, unless they gain too.
0.5.0 also did less: it followed the blends, so it had no search for the cheapest outputs, and its stores stayed level.

Beyond the open periods the profile is flat. No single function has over 3% of it.

## What each change gained

| change | gain |
| --- | --- |
| [The levelling's arrears share a few periods](levelling.md) | 12 ms in the first calm cycle, and 25 over ten. It was undone |
| [The end charge is a debt](end-charge-debt.md) | see there |
| Stores' readings are filed in the stores' order, and those of one time share their way through the account. That is worked out about eight times a cycle | 13 → 4 ms |
| [Verification](quick-verification.md) | see there |

## An idle area

A real cycle lasts 15 minutes, so what an area does while nothing happens outweighs all of the above. It took 0.4% of a core under the profiler, or 3.6 s a cycle, in about 30 wake-ups a second.
Most were looks at the input folder, each handed to a thread and back.

One thread now watches a quiet folder, and lists it only if its time of change has moved. The second reader, which is for slow disks, rests while the folder is quiet.
That last step was not measured by itself.

The first form used one of tokio's blocking threads. That kept a test's paused clock from moving on, and the test hung.

## Memory

About half of an area's heap is working space that it needs for a second in each cycle. It is now given back after 30 s without a summary, and at once after a long summary that leaves over 32 MB free.
That costs the first calm cycle after a storm about 6 ms an area, to fault the pages in and put them on huge ones. The trials behind those two thresholds were lost.
[Other allocators](turns.md#allocators-and-the-build) need more memory.

## Left alone

| idea | why not |
| --- | --- |
| Prove the next cycle's new period while the gate is solved | It only moves work out of the timed window |
| Render the outputs' digits in lanes | 1.5 ms, by estimate |
| Poll only the branch of the main task that was woken | 3 ms, by estimate, and a lost wake-up would hang an area |
| Create fewer files | 2 ms of their cost is this file system's search for an inode that wasn't just deleted |
