# Preventive N-1 in AC

## The problem

Schedules reported no overload, yet one outage took a line of RTS-GMLC to 159% of its emergency rating. An earlier study had shown that linear screening misses overloads,
and that a check on one factor a period is about 100 times as fast as a power flow for each outage. Its prototype left out islanding, generators and reserves, and solved the day from cold for each round of limits.
[The manual](../docs/internals/optimiser.md#contingencies) has the design. Figures here are single runs on four busy cores, so seconds can double.

## The check

| choice | why |
| --- | --- |
| A part that is cut off stays joined one way | 10 to 28% of branches split a national grid. Dropping only the near end's equations keeps the matrix sound, so they stay in the vector |
| The response takes the place of the root's angle | A shared slack then costs one dense column, and every path in the tree ends there anyway |
| A held bus keeps its unknown, with another equation | Losing a generator, or reaching a limit on Q, changes one row |

On 9,241 buses a trial needs 2.8 steps and its vector 4.2. Of 1,903 sampled, the worst differed from Newton's by 0.02% of a rating. One in 200 to 500 needs Newton's method, which adds a fifth to two fifths.
A trial takes 95 to 110 µs there, 28 to 37 on 2,869 buses and 21 to 28 on 1,354. `bench/lightsim.py` gave 13,600, 3,900 and 1,500 on the same cores.

**Roofline, estimated.** A step on 9,241 buses is about 40 cycles of arithmetic a bus, and takes 130. It moves about 10 MB through a 1 MB cache. Keeping the sums in slots by depth in the tree would save a quarter of that, and was not built.

| tried | result | kept |
| --- | --- | --- |
| A series for the rotation | Up to 3% wrong on weak grids: it changes a held voltage's size, which nothing restores. Early stopping and unserved load were wrong guesses | no |
| Tolerances 4 and 16 times as wide | 2% and 9% fewer steps | no |
| Grouping trials by their branch's admittance too | 2 to 7% more steps | no |
| Suspecting every contingency that takes ten steps | 45 runs of Newton's method in each review | only those near collapse |

The study with limits on Q takes about 0.9 CPU-s a period on 2,869 buses, which is six checks.

## The guards

A guard for each generator and contingency would be millions, so they share one reserve. Guards join distant buses, so each period's matrix has its own order.

| tried | result | kept |
| --- | --- | --- |
| Solve each period on plan to the end, check, and solve again | 270 factorings a period on 9,241 buses. Checking on the way took 160 | no |
| Raise the whole day's barrier for a broken guard | Two periods of eight jammed, and the day ended after 115 steps with nothing proven | each period has its own |
| Start the day's solve at the usual barrier | 1,354 buses with ramps: not done in 106 steps, since areas had to go from a penalty's price to their own. At 20 to 70 times: 33 | no |
| Raise a period's barrier after each short step | The gap grew for 20 steps at a time | no |
| Cancel less of a blocked predictor's error | No fewer steps | no |
| Join the periods by their ramps from warm starts, or review guards there | It jammed, and each review cost 10 to 15 steps. From flat with no reviews, 33 to 45 in all | no |
| Damp every period in which power is free | 110 to 199 steps on RTS-GMLC's plan, from 85 | no |
| Damp it only once the gap is closed | 43 | yes |
| Lower a hopeless guard's penalty in place | Its prices stayed, and the solve jammed | the day is solved again |
| The full penalty where there is no power flow | 42 steps on three periods of 9,241 buses, against 27 on four at 30% of it | no |

## Left

- [National grids](national.md) needed more.
- Where power is free the optimum is flat, a guard drifts as the voltages wander, and the solve takes more rounds. True slopes in the voltages would mend that.
- The limit that prevents a collapse can be 20% too low.
- A day on which one contingency must give way is solved twice, in every cycle, unless the grid is large.
