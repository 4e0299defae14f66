# No room for an area's tolerance

## The problem

An area may miss its setpoint by its `tolerance_mva`, and a schedule loads a branch right up to its rating. So areas that keep every promise can overload a branch that the schedule shows as full.
A review by a model found that the optimiser never reads the figure. The largest that we know is 0.82 MVA, in SimBench's HV+MV grid, where the exchange missed by 0.19.

## The options

None was built, so this is an argument, not a measurement.

| option | verdict |
| --- | --- |
| Take each area's tolerance, times its share in a flow, off that branch's rating | It would promise something false. The grid's own loads and plants are forecasts with no stated error, and 1% of a 100 MW load already passes the largest tolerance. A full branch would still be overloaded about half the time, and users would think that it can't be |
| The same, as a hard limit | One area's claim could then make a lawful day a violation, and start a strict solve. A tolerance costs its owner nothing, and its neighbours would pay for the room |
| Shrink each area's set by it | That is the wrong limit. The set is already safe for the area, and its own exchange limits are already cut by the tolerance |
| **Keep limits at the setpoints, and say so** | Chosen. An operator has one margin for all that a schedule can't know, and states it in `rateA` and `rateC` |

## When to think again

If the scheduler is ever given its forecasts' errors. A margin for each branch then means something, and the tolerances belong in that sum.
