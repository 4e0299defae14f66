# Least violation first, on national grids

## The problem

A violation had to be proved unavoidable before it was published, by a ladder of up to ten solves at rising penalties. So [3 kW](bugs/slight-overload-unproven.md) could put
the fleet on fallback, [6,470 buses](bugs/national-grid-no-schedule.md) got no schedule, and [the cost](bugs/cost-jumps-with-penalties.md) depended on the rung.

## The design

One ordinary solve, one strict one, and the best balanced schedule is published with what is proved of it. [The manual](../docs/internals/optimiser.md#violations) has the rules.

Variants ran on 524 of the tests' seeded days: with troubles, with rarer equipment, weak meshes and surpluses. Counts are of days with 3% more or less violation than the ladder's,
and of the rest, with 0.5% more or less real cost. Each row changes only what it names, from the first.

| variant | violation: more, less | real cost: more, less | unproven | kept |
| --- | --- | --- | --- | --- |
| Penalties 1,000 times higher, raised in place | 0, 3 | 13, 18 | 7 | |
| 30 times | 2, 2 | 3, 18 | 6 | no: it leaves dear relief unbought |
| Costs lowered, in place of most of that rise | 1, 3 | 12, 17 | 4 | no: on 6,470 buses it lost proofs |
| Each violating period from flat | 1, 4 | 13, 18 | 10 | yes, for large grids' sake |
| Local damping | 2, 7 | 13, 24 | 7 | yes |
| All that was kept, but the second start in place | 4, 4 | 6, 25 | 4 | |
| The same on 1,000 other seeds, and the surpluses twice | 0, 15 | 13, 57 | 13 | |

- Raising the penalties in place was the first guess. On 6,470 buses it crawled for 300 steps, since the least violation is far from the cheapest one, and the barrier was already low.
  It is kept for where the flat start ends worse.
- Minimising the violation alone, and then the cost within shifted limits, was not built. It is a third solve, on a set with next to no inside. The strict solve
  instead measures what it may leave unproven against the real cost. Without that, 19 days were dearer, not 15.
- Stores can move a shortage between periods. That passed for a gain, and a strict schedule 48% dearer replaced the first. The day's violation must fall too.
- The ladder's 200 steps for a surplus gained one proof in 524, and are gone.
- Least violation is dear. In one night period on 6,470 buses, 1,000 times the penalties left 1% less of them than 100 times did, for 9% more cost.

## Convergence

| change | gain by itself | kept |
| --- | --- | --- |
| Damp each branch by its own concavity, and no period for good | With the next two, the table below | yes |
| Lower the damping by 2 and raise it by 4, not 5 and 8 | Eight congested periods of 9,241 buses: 171 factorings each, from 220 | yes |
| Raise it after a short step | Three night periods of 6,470: 1,309 factorings, from 2,086 | yes |
| A period with penalty prices starts at 100 times the barrier | 3,800 areas on 6,470, eight periods: 27 steps, from 70 with 58% proven. At 10 times, 44 | yes |
| It starts from the nearest lawful period instead | 70 steps, with 98%. Where the violation is real, 111 steps from 90 | no |

Whole days of 380 small areas on PGLib's grids, on four cores of a busy machine, so seconds can double. Easy days peak at 90% of the case's load, and congested ones are its `api` cases.
*Now* hurries after 30 s, as a scheduler does. The last four were not used for tuning.

| buses | before: steps, s, savings proven | now |
| --- | --- | --- |
| Generated; 1,354 and 2,869, easy and congested; 6,470 congested | 23 to 28 steps, 99.98% | The same steps and costs |
| 6,470 easy | No schedule | 88, 64 s. A proven 0.004 pu is left |
| The same with 3,800 areas, unhurried | Not run | 30, 28 s, 99.97% |
| 9,241 easy | 70, 83 s, 29% | 29, 31 s, 99.8% |
| 9,241 congested | 70, 86 s, 97.7% | 12, 32 s, 28%. Unhurried: 59, 91 s, 98.6% |
| 9,241, small angles | Not run | 29, 55 s, lawful |
| 2,848 | 26, 6 s, 99.98% | 26, 5 s, 99.99% |
| 3,012 | 28, 8 s, 99.98% | 31, 12 s, 99.94% |
| 4,917 | 47, 21 s, 99.4% | 59, 31 s, 99.2% |
| 6,515 | None in 75 s | 85, 54 s. A proven 0.009 pu is left |

So two lawful days take more steps to the same cost, and **congested 9,241 is hardly mended**. Half of its work is the periods on plan.
The drill on 6,470 buses passes with all 387 processes on those four cores, by an `unproven` schedule after 137 s.

## Searching before the gate

A further solve in every open cycle would cost every healthy fleet. So only a search that was cut short goes on, after publishing. Its ends serve the next cycle, which shares 95 periods.
They are not shared with the other scheduler.

## Leads settled

| lead | found |
| --- | --- |
| The bound is far under the cost where prices are negative | True, and it is still a bound. It gives up all that losses could earn within its reach. On 6,470 buses with a violation it is below zero, and says nothing. `ending` doesn't rest on that part |
| The cost at the edge of a violation is far from its neighbours' | Rounding was charged at the stricter penalties. Mended |
| A wide surplus may outlast the deadline on few cores | It did. A day of 1,354 buses with 1.8 GW too much had no schedule after 130 s on two cores. It now has a proven one in 49 s |

## An island that lacks 37 kW

Seed 1829 of `so_do_thousands_more` ended `unproven`, since the barrier fell before the island's price had reached the penalty. Its store looks elastic in each period, and is short only over the day.
The coupling's search measures its error by each period's elasticity, so it took that shortfall for nothing.

Raising the barrier again changed nothing, and nor did 10 or 100 times less give at the bus. 10⁴ to 10⁶ times less error proves it, and 10⁹ is lost in single precision.
That costs many rounds, so only a strict solve that has ended with no proof is run again that way. All 2,600 days now pass.

## 6,470 buses at night

A drill published after 77 s on 32 cores, unproven. At low load some voltages can't be kept, so the day has a real violation, and every further start was tried on it.
Those were tuned on grids where one takes milliseconds. On 12 of the periods, they were 380 of 426 CPU-s and found nothing. They also used up the time of the strict solve, which is what lessens the violation and proves it.

| change | effect |
| --- | --- |
| From 500 buses, further starts wait until the schedule is published | The whole day takes 14 s on 32 cores, and the drill 26 s, with a proven 0.004 pu. **It costs** a distant dispatch its first cycle |
| A lead is kept only if it was better | Following one can take 300 checked steps a period |
| Lawful periods keep their warm starts from the first solve | They were solved again, for about 20 CPU-s |

The published bound still says nothing there. Prices are negative in those periods, so it gives up all that losses could earn.

## One region at a time

A random start must hit every region's valley at once, so eight joined meshes [kept 32 MVA](bugs/distant-dispatch-missed.md). Each variant ran on 3 to 14 copies of five meshes.

| variant | outcome |
| --- | --- |
| Keep the best start's prices, and draw again those near what it breaks | Mended most, but stalled on the eight copies. It can't build on a dispatch that no start beats |
| Hold distant supplies at the best dispatch by a square cost, and draw prices near one violation | Chosen. One region is mended a batch |
| That cost at 10⁻², 10⁻⁴, 10⁻⁵ and 10⁻⁶ of an overload's penalty | Of seven hard days, 4, 1, 1 and 0 kept 40 kVA. The neighbours must be able to move a little |
| Draws a hundredth as large | No better |

## Waiting for the search

A large grid [kept an avoidable violation](bugs/hurried-solve-keeps-violation.md) with most of its time unused. Searching within the first solve would take the time of the solves for security and margins,
as it once took the strict solve's. So the solve that followed publishing now begins before it, and the first schedule waits for it until a quarter of the deadline. With half, a cycle that is frozen again
would have had its old schedule amended before the new one was sent.
