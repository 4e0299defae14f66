# The stores' value on strained networks

## The problem

Three strained areas kept 3%, 14% and 18% of what one AC optimisation of the `two-peaks` day saves. 0.3.0 kept 7%, 26% and 22%, so [fewer witnesses](layout.md) or
something beside them had cost more than we knew. `referee value` hid that: it counts from the series nearest to the plan, which moves with the set.
Here savings count from a fixed zero, the cost of that series in 0.3.0's set.

[Earlier work](weak-poles.md) went into the poles. Printing the best series showed that it hardly uses them. It trades by `energy_use`, and the inner rings were too coarse for that:

- Where the plan breaks a limit, no witness sought the most export with idle stores. On `weak-feeders`, 0.03 MW curtailed all day is 5% of the savings.
- The only inner ring that used energy stood at one hour's pace, where the network already binds. So every slower pace was booked at that ring's poor rate.
- On `wide-band`, a witness that the proof had pulled far in forced a facet across the plants' own output: up to 8 MW of 15.

## What each change gained

Shares of the AC optimum, with one change left out at a time. Each is one run. Any small change moves `wide-band` by about 0.04.
The last column is the mean share of the trader's savings in twelve generated areas of these kinds, with forecast errors.

| | `weak-feeders` | `wide-band` | `long-lv` | generated |
| --- | --- | --- | --- | --- |
| before | 0.03 | 0.14 | 0.18 | 0.434 |
| all changes but the last two below | 0.41 | 0.42 | 0.28 | 0.450 |
| without the fourth ring | 0.32 | 0.16 | 0.24 | 0.444 |
| without a pinned probe in the lowest ring | 0.20 | 0.34 | 0.28 | 0.442 |
| with the pinned probes rough, at the usual margin | 0.36 | 0.40 | 0.31 | 0.446 |
| with no weight on what costs no energy | 0.41 | 0.26 | 0.28 | 0.448 |
| only from a pull of 0.5, not 0.2 | 0.41 | 0.42 | 0.18 | 0.439 |
| **as kept** | 0.42 | 0.40 | 0.32 | |
| the same, once easy days had longer stretches | 0.39 | 0.38 | 0.32 | 0.448 |

The fourth ring took lanes from the boundary, and one set shrank by 1.3%. Beside it the boundary now has a finer tolerance, and none of those sets is smaller.
A large weak area whose boundary is pulled in by 0.1 to 0.3 went from 22 s to 33 s. Such periods now get neither the ring nor the fine probes, and it takes 22 s again.
On weak networks facets no longer move in for the poles, which adds up to 2.5% of area and costs no value.

`rolling` on `two-peaks` gains far less. From the earlier set's zero it went from −0.03, −0.21 and 0.13 to about 0.03, −0.08 and 0.19, if the best repeating day is the same.
On the four samples it moved by 0.002 at most. `referee safety --series 10` found nothing on these three areas and three generated ones.

About one generated area in twenty is strained in some stretch, and one of 38 foreign ones at most. The others' sets and work are unchanged.
**The aims of 0.70, 0.70 and 0.60 are missed,** and `mixed-stores`, whose poles aren't pulled, stays at 0.55 against 0.65.

## What failed

| try | result |
| --- | --- |
| Low poles wherever the rings are refined | 0.82 fell to 0.65 on a wide band whose poles work. Hence two grades of strain |
| Starting a period again when it first shows strain | 119 proofs, where a test allows 116 |
| [Proving again without the witnesses that sank](alternatives/strained-pruning.patch) | 0.02 on `wide-band` and nothing elsewhere, once facets weigh what costs no energy. The patch lacks its one call, after `recentre` |
| A fifth ring, or lower levels | No better, and `wide-band` fell below zero with a ring at four hours' pace alone |
| Tilting the pinned probes by 0.1 radians, so that the band's ends part less | `weak-feeders` fell to 0.00 |
| A wider margin at ratings, or a key for every period | It cured a pull of 0.88 on `long-lv`'s charging poles at night, and gained 0.01. Their weight is still capped by the sag |
| No classes | 0.44 to 0.48 on `weak-feeders`, but `long-lv`'s set at full `energy_use` shrank by 29% |
| Levelling at half the pace | 0.02 more on `mixed-stores`, 0.01 less on `simbench-day` |

**Choosing the classes by a linear program was not built.** On one foreign area, which we no longer have, letting all batteries give way alike had doubled the value.
We tried both ways on 14 areas whose batteries we made 2 to 5 times too large, half of them nearly full or empty. The other way gained at most 0.015, and lost up to 0.10.
On the 16 most curbed of about 700 fleet areas it moved savings by −7% to +6%. A program with no network couldn't tell those apart: where it lost 0.10, it had 30% more power.

## What is left

`energy_use` is booked as both filling and emptying, so it can sell what the stores hold, but can't cycle them. That needs poles with cells of their own.
On the very weakest feeders every witness is pulled by 0.125 to 0.375 before any tube holds, and no ring mends that.
One such area's set grew by 5%, while its share wandered between −0.06 and 0.08 from variant to variant. It was 0.06 before, and is −0.02 as kept.
