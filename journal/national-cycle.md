# The national cycle of 0.6.0

## The question for many machines

One machine can't hold 3,800 areas of the real sizes ([the first national run](national-exchange.md) says why). Since that run, schedulers solve before the gate, schedules go in pieces, and calm cycles prove about two periods.
All of that was measured with 380 areas, or from replayed summaries, on cores that every process shared.

- Which stage now sets the time of a storm, and of a calm cycle, when each process has its own cores and they are a distance apart?
- Does the head start finish within a storm on eight cores?
- What do a lost site and a thin link add?

The cluster has the first run's shape, so that the figures can be compared: 24 machines of eight cores for the areas, five replicas on three sites, and two schedulers.

## The first run

It was `daff40f1`, once, with two storms in 3,000 areas and then two calm cycles. Times are in seconds. No promises were checked, since the record was too large to fetch.

| | first storm | second storm | calm | calm |
| --- | --- | --- | --- | --- |
| The whole cycle | 69.7 | 92.6 | 101.2 | 86.9 |
| Until the last summary was saved | 26.8 | 30.4 | 5.1 | 6.6 |
| The same, on the median machine | 19.0 | 21.7 | 2.2 | 3.7 |
| The solve after the gate | 37.1 | 54.9 | 91.0 | 75.0 |
| Publishing | 1.8 | 1.6 | 1.1 | 1.5 |
| From the first area's receiving the schedule to the last result | 3.8 | 5.5 | 3.6 | 3.6 |

**We had expected the head start to halve the time after the gate, and the solve took two to six times as long as on 0.5.0.** No smaller run had shown that.
[The head start's figures](head-start.md) were for one cycle from replayed summaries, after a rehearsal that had all the time it wanted. Here a storm lasted less than a rehearsal, and each cycle carried the last one's guards.
Both calm cycles jammed for 70 steps, because a guard that binds only by its margin was dropped from what is carried. A drill of 190 areas on the same grid didn't jam.

The areas' machines were also fully busy for 35 s after the second storm's last summary, and 14 to 18% busy when idle.

## The question for a second run

The jam and the double solve were mended on replayed summaries, which is how they were missed. Do the fixes hold on the real fleet, and how does the cycle compare with 0.5.0's on the same machines?
