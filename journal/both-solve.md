# Whether the standby solves too

## The problem

A standby waited 0.35 s to hear that the active scheduler was gone, and then prepared and solved from nothing. With ramps and contingencies a solve takes seconds, so a death late in one nearly doubled the gate's time. The limit is 0.5 s more.

## Options

| the standby | verdict |
| --- | --- |
| Always solves | Built first. It is free on two machines, but doubles the schedulers' work on one, where drills and the main job run |
| Solves at the lowest priority | Not built. On shared cores it gets nowhere while the other lives, and it can't raise its priority again, so the gate could [wait behind the areas](solve.md#before-the-gate) |
| **Solves unless an active one has the same cores** | Chosen. The active one holds a lock that is named for its cores, so its death also starts the standby within 20 ms |

The standby holds a finished schedule back for 0.1 s, which usually spares a second upload. Schedulers that share cores but no temporary folder both solve, unless `standby_waits` is set.
