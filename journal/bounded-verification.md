# A bound on verification, and proof of a failure

## The problem

A schedule that meets a wholly new forecast was mended for all 96 periods, in up to seven ways. [That took](bugs/saturated-machine-stalls-areas.md) a median of 7 s an area, and up to 112.
The next summary waits for the result, since the outputs decide where the stores start. And whatever the search missed [was reported as `failed`](bugs/mending-misses-outputs.md).

## The bound

| option | result |
| --- | --- |
| A count of work, as the search at leisure has | Not built. It repeats exactly, but counts only the mender's steps, and not the proofs and appeals. It would also cost an area its pay on an idle machine |
| Summarise first, and verify beside that | Not built. The summary would be withdrawn once the outputs came |
| The thread's processor time, and more only while no other work wants the core | Chosen. A machine that is short of cores loses at most about one more summary's time for each area |

The proof's own blends are always tried to the end, so a schedule on unchanged input never depends on the time.
A search that gives up leaves `unscheduled` outputs that come as near to the first setpoint as is safe. Holding the exchange instead would leave the grid short by the whole move.

Six areas of 1,500 to 3,000 buses on one core, once each, on a busy machine:

| | before | after |
| --- | --- | --- |
| A storm just after a schedule: the last result | 54.9 s | 9.4 s |
| The last full summary, against an ordinary storm's time | 8.4 times | 1.6 times |
| A restart in a storm: the last summary | over 20 s, with five on fallback | 7.7 s |

A forecast that moves by 1 to 3% just after the schedule costs none of those six its pass, and the last result takes 1.2 s.

## The proof

The equations aren't convex, so no search of ours shows that there are no outputs. Two relaxations do: each period's [outer bound](outer-bound.md), and the stores' energy on a network with no losses.
Of the twelve areas above, one passed, eight were proved to fail, and three gave up. All eight ran out of energy. The outer bound alone looks at one period, and so misses those.

Not proved, and so `unverifiable`: a lack of room for the stated errors or for the band's ends, stores that would overfill together, and a lack of energy that is smaller than the losses or that only one part of the network has.
