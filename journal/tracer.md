# The tracer

Unless a table says otherwise, figures are for 32 directions in each of 96 periods, as the mean of six
generated areas and the `rural` and `meshed` samples. **Steps** are Newton steps for each solve of
sixteen lanes. **Loss** is the distance from the best support that any run found, in percent of the
diameter. The machine was shared, so times vary by half, and we went by steps.

## The problem

A summary needs about 64 witnesses in each of 96 periods, at both ends of the band, and the whole
summary has 1 to 3 CPU seconds. Ipopt takes 24 s for one period of the largest sample. A prototype had
shown that an interior-point method on a tree, in sixteen `f32` lanes, needs about three steps from the
last period's solution. It had no band and no loops.

## Predictor

Every period starts with a Newton step from the last solution, with the new loads and limits. We
compared three ways to take it, with `--example supports`. `alternatives/tracer-predictors.patch`
applies to "Name the tracer's settings, and add its benchmark".

| predictor | steps a trace, generated | samples |
| --- | --- | --- |
| **carry the solution, and let a broken limit raise its multiplier before the step** | 8.63 | 3.96 |
| the path's tangent: linearise each limit where it last stood | 8.62 | 3.95 |
| extrapolate half of the last period's change | 9.03 | 4.15 |
| extrapolate all of it | 9.99 | 4.80 |

We expected the tangent to save a step. It ties, because the carried step already is the tangent for
every limit that was binding. The steps go on limits that start to bind, which no tangent foresees.
Extrapolation loses because profiles are noisy. We kept the carried step, which has no special case.

## Sections

The first version, "Trace radial and meshed networks at both ends of the band", had a price at every
bus. It took 150 to 260 ns for each bus and step, and 56% of that was in the sweeps. We guessed at
cache misses, but a 300-bus area that fits in L2 was just as slow. The sweeps wait on divisions, so
only less work would help.

Collapsing buses had failed in the prototype, because witnesses then broke limits. So flows and limits
stay exact at every bus, and only prices and the step are coarse. Devices that share a price and have
rectangular limits merge exactly.

| most drop in a section, pu | 0 | 0.003 | 0.006 | 0.01 | 0.025 |
| --- | --- | --- | --- | --- | --- |
| seconds | 0.29 | 0.19 | 0.14 | 0.14 | 0.13 |
| steps | 3.16 | 3.28 | 3.36 | 3.38 | 3.43 |
| loss | 0.076 | 0.074 | 0.082 | 0.090 | 0.109 |

We chose 0.005. One multiplier for a section's most loaded line made lanes cycle, wherever two of its
lines carry flows at an angle to each other. On small random networks with a fifth of their ratings,
2,690 of 207,000 lanes failed. Bounding the load between such lines, and blending their gradients, left 7.

## Loops

A low-rank correction of the tree needs four more solves for each loop, and a dense matrix. We didn't
build it, since some areas have hundreds of loops. The core uses the admittance matrix's own elimination
order with 4×4 blocks. Keeping row sums in place of diagonals lets that run in `f32`: making 15% of the
lines 10,000 times shorter cost no steps. A core of 1,700 buses with 400 loops takes 2.9 steps.

## The band

| design | steps for both ends | loss | offset between the ends' exchanges, across the direction |
| --- | --- | --- | --- |
| two solves for the same goal | 6.8 | 0.08 | 3% of the diameter |
| leader and follower, very stiff tether | 9.1 | 0.10 | 0.1 to 0.3% |
| **leader and follower** | 4.9 | 0.08 | about 0.5% |
| one dispatch | 3.3 | 0.14 | none |

The first is in "Price and step the tracer on sections of several buses", before the softer multiplier
steps below. We had thought that the proof would absorb its offsets, but they cost one to two points of
coverage at corners. One joint program was not built: it has 27 numbers a subtree instead of 18, and
the slack end's prices would swing between zero and one.

Where the two ends' boundaries cross, each falls short of the other, and they changed places every
period. Remembering the other order's shortfall stopped that.

We expected one dispatch to lose about 0.5% of the diameter. It loses 0.06% more than two, so it stays as
an option.

## Steps

The mean lane takes 1.8 steps and the slowest of sixteen 4.3. The slow ones have a newly broken limit,
whose multiplier must climb to the price at which a device leaves its bound.

| tried | steps | kept |
| --- | --- | --- |
| softer limits: a give of 0.025 for the prototype's 0.003 | 16% fewer | yes |
| a jump in a broken limit's multiplier | 10 to 120% more | no |
| stiffening a limit while steps fail to mend it | 0 to 20% more | no |
| looser tolerances and a further aim for old lanes | 6% fewer, for more loss | no |
| freezing finished lanes | 3% more | no |
| keeping voltages and prices, to save each solve's first sweep | 2% more | no |

Once the proof took most of a summary's time, we spent steps on accuracy. Barriers two to five times
smaller and a tighter gap cut the loss from 0.083 to 0.029, for a third more steps. `rough` tasks keep
the cheap settings.

## In a whole summary

The tracer was 25 to 32% of a generated area's summary, so we measured its settings there: steps in
56 periods, and the change in certified (P, Q) area, on three generated areas and `meshed`. Any small
change moves the area by about 0.2%, since the witnesses' layout then differs.

| setting | steps | area | kept |
| --- | --- | --- | --- |
| as it was | 2,197 | | |
| a follower eight times rougher | 1,798 | −0.3 to +0.3% | yes |
| and slow lanes ending early (`hasty`) | 1,564 | −0.3 to +0.3% | for inner rings |
| one dispatch for every ring | 1,244 | −0.25 to +0.7% | the summariser's choice |
| sections of 0.01 pu | 2,374 | down to −0.9%, one collapsed period aside | no |
| every task rough | 1,593 | −0.1 to −1.7% | no |
| watching limits only within 5% | 2,550 | none | no |

Sections cost more area here than their loss of support suggested, and we didn't find out why.

Congested areas lost up to a tenth of their area at night. Behind a full transformer the price is about
zero, so we suspected that small gains in losses set devices against each other, differently in each
lane. A spring of 0.012 towards the middle of each range gained 0 to 1.9% there, on average over the
periods, and nothing elsewhere. At 0.1 it cost 1 to 2% on ordinary areas. Most of that loss remains.

With the spring, `hasty` saves only 4% of the steps on fixed directions. It pays where lanes are moved.

## Near collapse

Generated areas have ratings that keep them far from collapse. We removed the ratings of one, made its
plants six times larger, and found that 730 of 1,280 lanes failed.

| change, each on top of the last | failed lanes, radial | meshed |
| --- | --- | --- |
| none | 730 | 960 |
| marginal losses in the trees' step | 412 | 644 |
| damping that follows the last step's error, cooling only when calm, a wider reach | 0 | 166 |
| the core's exact Jacobian, the size of negative curvature, a retreat from collapse | 0 | 39 |

A trust region on voltages didn't help, and kept lanes with huge devices in collapse. Letting the trees'
losses follow the voltage in the step made hundreds of lanes fail again. On ordinary areas these
changes save 3% of the steps.
