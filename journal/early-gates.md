# Gates that come early

## The problem

With ten areas to a two-core machine, a gate 3 s after a weather update put 76 to 163 of 380 areas on fallback. The release had none.
Twenty realistic areas on four cores showed the same: 8 on fallback, and 1 with a coarse summary.

An area judged its full summary only once it had had a core for 1 s, or had waited 15 s for one. So a queued area never made a coarse
summary, and a quick one made none when its turn came. Those rules had been chosen for a `ready` gate, where coarse summaries are a waste.

## What an area needs to know

**When its full summary will be done.** Each claim on the board now posts the work that it has left, at the pace of its last run and then of this one.
The sum ahead of a claim is its wait.

**When the gate closes.**

| option | why not, or why |
| --- | --- |
| Assume that it may close at once, always | As the release did. It costs a saturated machine a tenth, even with the gate ten minutes off |
| The registry announces it | The only one that is right for every gate. It needs a new command, a new form of the saved cycle and a call from each scheduler. Not built |
| A key for the scheduler's lead | Every operator would have to copy it, and a wrong one is unsafe |
| **Learn it from the last gate** | Chosen at first. If that kept to the clock, the next is due a period later. Otherwise it may close at once |

A drill's gates keep to no clock, so its areas make coarse summaries unless told that every gate waits. The drill tells them when that is so (`gate_waits`).
**The storm benchmark is such a drill**, and so is timed without coarse summaries.

That missed an administrator who closes a live gate minutes early, within seconds of a storm. So we [went back](bugs/early-gate-falls-back.md) to the first option, and a live storm now costs more than the benchmark's.

## Results

One run each, one after the other, on four cores of a machine with other load:

| 20 areas, gate after 3 s | full | coarse | fallback | update to first saved: p50 |
| --- | --- | --- | --- | --- |
| before | 11 | 1 | 8 | 1.86 s |
| after | 7 | 13 | 0 | 0.70 s |

With 24 areas up to 100 times slower and a gate after 5 s, run side by side, 3 fell back before and 2 after.

A late area's set-up ranks with the coarse summaries, and it makes its own on the same thread before the full one begins. That needs no second prover's memory.

The coarse summary now shares the full one's tracer model, and its centres where the anchors agree. That saved 3% of it, where we had
hoped for 10. Half of it is the proof's cost for each bus, and a fifth the outer bound.

## Order and threads

The same estimate orders the turns, in place of the number of buses and loops, which now only stands in for a first run. A summary takes
another thread while it would outlast the board's whole work by an eighth, so a street mesh on a two-core machine takes both cores at once. Before, it
got a second only when a core fell idle. On 32 cores in a storm nothing spreads.

The limit is four threads. With six, one mesh of a 380-area drill reached 578 MB, and they had given only 2 to 3 times the speed.
