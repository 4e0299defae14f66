# Room for the areas' stated errors

## The problem

An area proves its own limits under its stated errors, but its exchange then misses the setpoint, and the schedule filled lines to their ratings ([the bug](bugs/stated-error-overloads-grid.md)).
The manual said to put a margin in the ratings. Nobody could: areas state shares, and only the area knows how many MW those are in each period.

## What a summary says

The proof already bounds how far P and Q may fall and rise under the errors, losses included, for the limits on the exchange. That box is now published as `miss`, with the part of it that is the loads' error.
It holds for the whole set, so an area whose plants are curtailed is still given room for their shortfall. A miss that depends on the setpoint would need a further column, and was not built.

## How misses add up

Only the last row was built, so the others' verdicts are arguments.

| option | verdict |
| --- | --- |
| One radius for each area, as for tolerances | A line that exports sun would keep room for less sun, which only relieves it. It would curtail for nothing |
| Everything in full | Hundreds of areas' loads are never all at one end of their ranges |
| The root of the sum of squares | Two areas that both err by what they stated overload the line, and a front takes all of their sun at once |
| **The weather in full and by direction. Loads by three times that root, or their sum if it is less** | It is the worst case up to nine areas. Beyond, Hoeffding's inequality gives a chance under 1.2% for any independent, unbiased errors |

A branch's limit stays one disc, with its centre moved, so a step costs next to nothing more. A contingency now gets a guard when its loading and its margin together come near the rating, since a large margin binds far below the 85% at which guards began.

An area on fallback, or with a summary of 0.5.0, has no `miss`. It gets the one figure that it declares with its meter readings, either way.

## What it costs

`flexgate generate --areas 380 --seed 1`, which states errors of 5% and 10%, through the `replay` example. The same summaries were solved with their misses and without, three times each by turns, on four very busy cores.
They were made before fixed generation had room for a surplus.

| | without | with room |
| --- | --- | --- |
| Cost | 15,081,921 | 16,252,042 |
| Saved against the plans | 332,916 | 339,697 |
| Savings proven | 99.98% | 99.96% |
| Steps | 27 | 21 |
| Seconds | 9.6, 7.8, 7.3 | 5.5, 7.9, 5.6 |

So the areas save as much and the solve is no slower, but **the day costs 7.8% more,** which is over three times what the areas save. On `case2869_pegase__api`, with 760 small areas, ramps and N-1 over 12 periods, a warm cycle cost 0.19% more, in 23 steps against 21.

Part of that price is looseness, and we don't know how much. In one small area at noon, loads' errors were 0.18 MVA, but the proof's box allowed 0.26 MW downwards and 0.47 Mvar either way. All beyond the loads' part counts as weather, in full, and the disc round that box
is a third wider than its P alone. A tighter bound in the proof, or a limit that isn't a disc, would win some back.

A day with a violation is solved with no margins too, and so is one with an unsecured contingency. That is now the rule for every fleet with errors, so from 500 buses it is skipped if the last cycle left the same contingencies unsecured.

### It can lower the savings too

Benchmarks later showed 5 to 10% less saved than on 0.5.0, so "the areas save as much" was true only of that seed. We solved the first cycle of 0.5.0's generated fleets once each, from `73cb5446`'s summaries, with and without their misses.

| areas, seed | saved with room | without | by 0.5.0 | the day's cost with room |
| --- | --- | --- | --- | --- |
| 96, 7 | 107,412 | 108,425 | 108,553 | +5.9% |
| 380, 7 | 376,856 | 415,643 | 415,500, after a storm | +7.9% |
| 380, 4242 | 390,677 | 401,201 | not run | +9.9% |

**So the room is the cause, and not the sets:** without it, the savings are 0.5.0's to about 0.1%. On seed 4242 it took 2.6% here, against the 5.1% that was measured after a storm. That day is also solved twice for room, in 8.3 CPU-s against 3.5.
The plans are made to keep the room too, and their cost rises a little less than the schedule's.

## Voltages

Voltages had no room at first ([the bug](bugs/stated-error-passes-voltage-limit.md)). The idle grid can't give theirs, since on a line with little resistance a voltage answers to P only through the flow that is there already.
So each schedule is checked at its own power flow, and the day is solved again only if a bus lacks room. A day that needs none, or a fleet that states no errors, keeps the very schedule that it had.
Misses add up in full, loads' too. Beyond 32 buses with areas, they miss in 32 groups, which bounds the check to 65 solves of one factor in each period. Within a group, effects of opposite sign cancel.

`flexgate generate --areas 40`, through `replay`, one run each on four busy cores:

| every bus's limits | buses that lacked room | cost before | with room | seconds |
| --- | --- | --- | --- | --- |
| 0.95 to 1.06, as generated | 0 | 1,774,163 | the same | 0.7, of which the check is 0.002 |
| 1.03 to 1.06 | 2, by up to 0.005 pu | 1,774,163 | 1,774,201 | 1.5 |
| 1.01 to 1.04 | 4, by up to 0.005 pu | 1,775,297 | 1,775,358 | 1.5 |

So the room costs next to nothing there, and doubles the solve where it binds. No large grid was measured.

Two things went wrong first, and both because the plans couldn't keep the room. Their prices were then penalties, so stored energy was valued at the dearest price, and the schedule hoarded it and seemed up to 1.9% cheaper. Later solves now keep the first one's worth.
The plans also seemed cheaper than the schedule, which hid all savings. They now cost at least what they did in the first solve.

## Headroom

Margins first counted on [generators that had no headroom](bugs/room-counts-on-full-plant.md). Now each gives its share only as far as its limit. That makes a margin depend on the dispatch, which depends on the margins.

| option | verdict |
| --- | --- |
| Keep a reserve on each generator for its share | It needs no foresight, but holds back every cheap plant and runs every peaker, even where no line is full. Not built |
| Room for any set of responders | Each plant's own transformer would need room for the nation's miss. Not built |
| Add the largest flow that the lack of headroom moves | It doubles the margin of a line between two regions, whose worst misses cancel in the total. It serves as a second bound |
| Sum every bus's share again for each dispatch | Exact, but that is branches times buses times periods, several times a solve |
| **Bound the sums by convexity** | The lack of headroom adds one number to all of a branch's shares. Four more sums, taken once, then give the margin for any dispatch in six solves of one factor. It is exact for a radial line |

The first margins are for the plans' dispatch, with a tenth added to what headroom moves. On the generated fleet of 380 small areas, the schedule's own headroom then left three branches short by up to 0.33% of their ratings, and the day was solved twice.
That is far within the margins' own allowance of a tenth, so half of that may now be used up before it counts. The day costs 0.11% more than with no regard to headroom, and saves as much.

## Not covered

Headroom is that of the intact grid, and ramps don't limit it. Voltages get no room after a contingency, nor for a generator that runs out of Q. Angles and generators' reserves get none. Shares are those of the idle grid, plus a tenth.
