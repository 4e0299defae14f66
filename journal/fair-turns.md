# Fair turns, and slow as failed

[The budget and the lanes](overload.md) keep a replica alive. They left two ways to put other areas on fallback: one operator's large summaries, and one server that is up but slow. The first measurements of these changes were lost, so each one's gain by itself is unknown.

## Turns for uploads

Uploads queued by arrival. With 100 Mbit/s between replicas, 127 summaries of 3.9 MB are 40 s of the links, and six small ones waited behind them.

| queue | verdict |
| --- | --- |
| The smallest first | One operator's many small uploads starve everyone's large ones. Not built |
| One upload for each operator in turn | An operator gets more by sending larger ones. Not built |
| A quota of bytes a second | It wastes an idle replica, and needs a number that suits every link. Not built |
| **Whoever would end first at equal rates,** between operators and then within each | Chosen. It needs no number, and starves no one |

A fair queue wasn't enough, since 8 MB that are already on a trunk are 0.6 s at that rate. So operators that send little have 1 MB of room and a trunk of their own. The six then save in 0.2 to 0.5 s.

**What went wrong.** The door before that queue wasn't fair, and [one operator could shut it](bugs/long-queue-holds-other-operators.md). It showed only on a busy machine.

## A replica that limps

No replica can tell that it is slow, since from there all the others look slow. A limit in seconds would fail every replica of an overloaded cluster together.
So each compares the others' echoes, and a majority's word counts. One that uses half a core is busy and not starved, and its clients would only make the next one so.
It still votes, so a false verdict costs no safety and no redundancy.

## A scheduler that limps

Two schedulers on two machines both solve, so a slow one costs nothing. On shared cores the standby waits, and it [waited for a starved one too](bugs/standby-waits-for-limping-scheduler.md).
When both have thin links, the deadline yields a schedule from what has come, so [the smallest summaries go first](bugs/large-summaries-starve-small.md).

## Figures

[The figures](../docs/figures/registry.md#faults-at-a-storms-gate) have a storm's gate under each fault. `simulate --grey` demands timely gates under the same faults, and 150 new seeds, from 50,000, all had them.
