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

## Figures

`bench/takeover.py --buses 30-40 --repeats 3 --lead 5` with PGLib's 1,354 buses and 380 areas, on 32 quiet cores that both schedulers share. There are no ramps or contingencies.
Each is the median of three gates, from gate to published. The death comes half way through.

| the standby | a ready gate, s | an input at the gate | and the active one dies |
| --- | --- | --- | --- |
| solves | 1.73 | 1.37 | 1.24 |
| waits | 1.06 | 0.96 | 1.36 |

So on shared cores a second solve costs the main job 0.67 s, and waiting makes this death cost 0.40 s. That grows with the solve, and would pass 0.5 s on a longer one. Two machines were not measured.
