# No room for an area's tolerance

## The problem

An area may miss its setpoint by its `tolerance_mva`, and a schedule loads a branch right up to its rating. So areas that keep every promise can overload a branch that the schedule shows as full.
A review by a model found that the optimiser never reads the figure. The largest that we know is 0.82 MVA, in SimBench's HV+MV grid, where the exchange missed by 0.19.

## The options

At first none was built, so this is an argument, not a measurement.

| option | verdict |
| --- | --- |
| Take each area's tolerance, times its share in a flow, off that branch's rating | It would promise something false. The grid's own loads and plants are forecasts with no stated error, and 1% of a 100 MW load already passes the largest tolerance. A full branch would still be overloaded about half the time, and users would think that it can't be |
| The same, as a hard limit | One area's claim could then make a lawful day a violation, and start a strict solve. A tolerance costs its owner nothing, and its neighbours would pay for the room |
| Shrink each area's set by it | That is the wrong limit. The set is already safe for the area, and its own exchange limits are already cut by the tolerance |
| Keep limits at the setpoints, and say so | Chosen at first. An operator has one margin for all that a schedule can't know, and states it in `rateA` and `rateC` |

## What changed that

A model tester showed 108.8% on a line, with exact forecasts and an area that kept every promise ([the bug](bugs/no-margin.md)). So the first option is now built, in `crates/optimiser/src/margin.rs`.

- The shares come from the idle grid's Jacobian, once for each run of periods with the same equipment, plus a tenth. Taking them from the schedule would need a second solve.
- The room is a soft limit, and violations are still measured from the true rating. Lowering the case's ratings would have published false overloads, and changed the digest under which guards are carried.
- No claim takes more than half of a rating.

[Room for errors](room-for-errors.md) has since raised that to 90%, and added the forecast errors.

## Margins must give way

It was a wrong guess that a soft margin does no harm. Two margins in series outweigh one real limit, and one outweighs a guard
([the bug](bugs/margin-causes-overload.md)). Only the last option was built.

| option | verdict |
| --- | --- |
| A second, cheaper limit on each branch and guard | Enough cheap margins still outweigh a real limit, and every step has twice the limits |
| Solve without margins first | Every day with a full branch takes two solves |
| Cut each margin to the room that such a solve leaves | That solve fills the very branches that need the room |
| **Solve with them, and compare only if something is broken** | Chosen. A lawful and secure day takes one solve, as before |

Where the solve without margins does better, the harmed periods give up the margins that were entered, or kept at more than any
generator's price. If there are none, they give up all. After four such solves, one on a large grid, or in haste, the schedule without margins stands.
