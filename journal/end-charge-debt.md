# The end charge as a debt

## The problem

The baseline made up a battery's end charge as late as it could. That ramp moved with the window, so all of its periods needed a new proof in every cycle.
A study of seven strained areas found four that proved about 40 periods a cycle.

## The choice

The energy theorem never needed a class's grants to be positive. So the baseline now ignores the end charge, the grants may sum to less than zero, and the poles must repay that.
The prover, the verifier and the evidence's format are unchanged. [The manual](../docs/internals/energy.md#the-baseline) has the rules.

| 24 generated areas of seed 1, with end charges of 0.2 to 0.5 and 12 charger profiles, over eight cycles | periods proved | ms | value | median `error_mva` |
| --- | --- | --- | --- | --- |
| The ramp, with the old rules for levelling and for keeping periods | 10.4 | 92 | 1 | 1 |
| The debt, with [the new ones](levelling.md) as they first were | 4.5 | 61 | 1.043 | 1.004 |

By itself, on one congested area with an end charge of 0.5, the debt took the periods from 38 to about 8. The ramp is short where the network lets batteries charge quickly, so the generated fleet gains far less than the study's strained areas did.

The study had four risks. The measurements behind the first three mends were lost, but for those that the commits give.

| risk | mend |
| --- | --- |
| No series repays a debt of 0.9 | Debts are for end charges of up to 0.8. On 18 areas with 0.7 or 0.8, a calm cycle proved 104 periods in place of 475, and the stores' value rose by 1.4%. The four whose poles failed went back to the ramp, for a day |
| `error_mva` rose, by 34% at worst | The errors rest on two more series, which wait for the periods in which the poles waste least |
| Classes that last cost one area 5.4% | They are chosen afresh each day, or once new ones could shift 5% more |
| Early periods were kept though a nearly empty charger curbed them | Stores in no class are judged in every period |

## What went wrong

- **A battery that held just its end charge owed nothing, and had nothing to spare.** The ramp had aimed 0.4% above it. A reading 0.15% lower then withdrew the summary, which an existing test of the area caught.
  Such a class now owes a reading's noise too.
- **With a class at a limit, steering could overdraw another by a hair,** and the errors then rested on idle stores. A careful series takes no such step.

## A debt that is dear

One area of 24 lost 4% of its sets in drills with end charges. We blamed the layouts that a new proof of the day inherits, but it lost as much without them.
Poles repay in step, so a class pays for its neediest battery. And a battery with 3% of itself in a class costs that class 13% of its span when it is 0.4% off level.
The ramp hid both, since it brings each battery to its own end charge just where the window is narrowest.

So an area now goes back to the ramp for a day once the debt leaves its batteries under 95% of the last period's allowances that level ones would have. The sets had lost a third of what the allowances did, and 3% is allowed.
The `calm` example, for 19 areas of seed 11 with end charges, over six cycles and against the ramp:

| | periods proved | the worst area's sets | the worst area's value | all stores' value |
| --- | --- | --- | --- | --- |
| The ramp | 10.4 | 1 | 1 | 1 |
| The debt | 6.3 | 0.941 | 0.752 | 1.016 |
| **The debt, unless it is dear** | 5.8 | 0.998 | 0.989 | 1.020 |

Only that area changed. The others' value is up to 12% higher with the debt, so it was not undone.

## Limits

End charges above 0.8 keep the ramp, and so their slow calm cycles. So does an area for a day after its poles have failed, or its debt was dear.
