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

## A third of the cost

A gate cycle needed the tracer three to four times cheaper. The figures from here on are for whole full
summaries: the mean of fifteen or seventeen areas, three of them SimBench, on a machine with every core
busy. **Area** is the certified (P, Q) area, as a mean over the periods. Any change moves that mean by
about 0.02%, and single periods by 0.3%. The design before these changes is in "Time the storm on the
last commit".

A summary took 2,165 steps and 3,450 sweeps in 395 traces, on 710 sections. No function had more than a
fifth of the time, and a 566-bus area cost as much for each section as a large one. So we went for fewer
sections and fewer passes.

| change, each on top of the last | sections | steps | sweeps | time, against the rest of the summary |
| --- | --- | --- | --- | --- |
| none | 710 | 2,165 | 3,450 | 0.42 to 0.47 |
| sections by flexibility, and a start from the last voltages | 319 | 2,329 | 3,282 | 0.33 |
| mending | 318 | 1,644 | 2,585 | 0.29 |
| small devices squared off | 318 | 1,657 | 2,602 | 0.25 |
| a closer follower, and more damping | 312 | 1,255 | 2,182 | 0.23 |
| mending in loops, and each range kept once | 312 | 1,082 | 1,810 | 0.20 |
| looser tolerances for hasty lanes | 285 | 998 | 1,648 | 0.19 |

We then spent 5% of the steps on a closer aim and a weaker spring, and 10% more sections on the bound
below. On 24 other generated areas and the three SimBench grids, the old and new tracers ran at the same
time under the same summariser. The mean fell from 760 to 283 ms: by 2.7, and by 1.8 to 6.5 for single
areas, whose times were noisy. So we missed the aim. Area changed by −0.22 to +0.24%, +0.07% on average,
and the slice at an eighth of the energy use by −1.7 to +1.2%.

### Sections by flexibility

We had not found out why wider sections cost area. It was the large devices on medium-voltage feeders
that they merged. One price costs in step with the devices that share it, so we weighted each drop by a
power of the share of flexibility beyond it, in percent.

| most drop, pu | power | sections | steps | area |
| --- | --- | --- | --- | --- |
| 0.005 | 0 | 709 | 2,137 | |
| 0.01 | 0 | a third fewer | 2,453 | −0.25% |
| any | 0 | 245 | 6,556 | −0.88% |
| 0.005 | 0.5 | 382 | 2,252 | +0.02% |
| 0.01 | 0.5 | 295 | 2,423 | −0.03% |
| 0.003 | 1 | 321 | 2,399 | +0.05% |

We chose a power of 0.75. It failed on areas that we had not tuned to: at 12,000 buses every street is so
small a share that it dropped 0.07 pu, default tasks took 36 steps a trace, and 168 lanes ended
`Infeasible`. We think that such a section meets a floor and a ceiling at once. Bounding its impedance by
that above it cured this, for a third more sections. Bounding its drop by 15% of the range of voltage did
too, for a tenth more.

### Mending

After one step, most lanes' gaps were within three times the tolerance, and ten to twenty limits were
broken. The proof would pull a whole witness in for each, but a street that gives way by itself costs next
to nothing. Before, `hasty` just let limits stay broken, which only inner rings could afford.

We first left loops alone, and meshed areas still took 1,400 steps. Mending along a spanning tree, with half
of each line's sensitivity, brought them to about 1,000. Overshoots of 1.1 to 1.8, and any share from 0.5
to 0.8 for those lines, gave the same area.

### The follower

Its error outwards, which we had thought harmless, cost area. Holding it nearer the leader saved steps too.

| pull | lead, % of the size | gap, × the leader's | follower's steps | area |
| --- | --- | --- | --- | --- |
| 0.3 | 2 | 8 | 321 | |
| 1 | 2 | 8 | 249 | +0.05% |
| 3 | 1 | 2 | 207 | +0.11% |
| **8** | **0.5** | 2, then **4** | 230, then 188 | +0.25% |
| 20 | 0.2 | 2 | 274 | +0.26% |

The strong pull kept `Nearest` goals up to 2% of the diameter from their targets, since their price can't
exceed 1. They keep the weak one.

### What didn't pay

| tried | result |
| --- | --- |
| a barrier that grows with the gap | 13 to 84% more steps |
| damping that grows with the gap, and fades slowly | it hid the gap, and lanes stopped early. Without the memory it saves about 5% of the steps |
| other values of the limits' give and penalty, or of the cooling | within 3% |
| squaring off devices three times larger | 11% more steps |
| steadying their rectangles by the interface's price | nothing |
| counting a line as loaded only if its bound is 1.25 times its rating | hardly fewer sections, and −0.24% of area |

We estimated these, and didn't build them. Folding buses with no flexible device into their neighbours
would save about 8%, and assembling the core's blocks as they are eliminated about 3%. Gathering slow lanes
into a batch of their own has little left to gain, since about half of all solves take one step or none. The
prover can't start from the tracer's voltages: it needs their angles at every bus, and a check has only the
outputs.

What remains is flat: a quarter in the walk, a tenth in writing out the outputs, an eighth in loading the
ranges, and in meshed areas nearly half in the core.

## Trying to halve it again

The tracer was still a third of a summary, and the gate cycle needed half of that. We gained 1.3 times. The
design before is in "Keep the conversions between precisions in the grid crate".

Times here are the tracer's CPU time in a summary after a new forecast, over that of the rest of the same run,
because the machine's load moved both by up to 70%. Old and new ran at the same time under the same summariser.

| on areas that we had not tuned to | old, ms | new, ms | gain against the rest | area | `error_mva`: mean, worst five periods |
| --- | --- | --- | --- | --- | --- |
| 30 areas | 217 | 148 | 1.31, from 1.09 to 1.47 | 0.00%, at worst −0.11% | −1%, −1% |
| 24 others, with a looser hasty gap | 195 | 148 | 1.32, from 1.21 to 1.52 | −0.04%, at worst −0.17% | +1%, +4% |
| 10 of those with AVX2 | 276 | 218 | 1.29 | −0.02% | +1%, +8% |

The slice at an eighth of the energy use changed by −0.35% on the first set and +0.04% on the second. It moves by
up to 4% in single areas, with the number of inner probes that the layout settles on.

### Where the time goes

We expected cache misses, and were wrong. A section cost about the same in areas of 150 and of 9,600 buses.
Running each trace twice made the second only 15% faster, huge pages changed nothing, and nor did flushing
subnormals. The samples sit behind square roots and divisions: each loop waits on its own chain, and overlaps
little with its next turn. Steps are only a third of the time. The rest is the first sweep, loading, mending and
writing out, none over a tenth.

### What we kept

| change | gain |
| --- | --- |
| sorting out a period's plain devices once, writing outputs without clearing them, keeping multipliers in order | about 7% |
| folding idle buses, by 25 to 44% of the walk's buses | about 4% |
| packed limits that are never cleared, and prices read only when asked for | about 3% |
| mending and the core's elimination in registers | about 2% |
| looser sections in streets, and the settings below | about 10% |

Single figures are within the noise of about 2%. The prototype's folding had broken ratings. This one keeps every
line that could reach its rating.

We tuned by regression. Each of 850 pairs of summaries moved about thirty settings up or down at random, and the
other of the pair the opposite way. That gave each setting's effect on time to 0.2%, and on area to 0.004%.
Larger barriers, more damping, a shorter reach and fewer changes of order cost next to no area.

Changing order less often exposed a fault, which only a 30,000-bus area showed. A follower could break its limits to
keep up with the leader, and so never seemed to fall short. It now leads at once.

### What didn't pay

| tried | result |
| --- | --- |
| fusing nine passes over the sections into four, with multipliers kept in place | 2% slower. Longer loops overlap less |
| an allowance of gap shared by the lanes that lag | 20% fewer steps for 7% of the time, but 0.04% less area and 3 to 7% more `error_mva` |
| taking a line's losses from the flow one bus earlier, to shorten the walk's chain | nothing |
| approximate reciprocals in the step | nothing |
| leaving marginal losses out of the streets' step | nothing |
| a drop of 22% of the range in a section | 3% faster, but lanes of 12,000-bus areas cycled. At 18% they didn't |
| half as many sections | 15% faster, for 0.2% of area |
| one dispatch on the rim | 18% faster, for 0.4% of area |
| springs a sixth to a third stronger | under 1% faster |

The first is `alternatives/tracer-fused-sweeps.patch`. It applies to "Take a fifth fewer steps in the tracer, on fewer
sections", which also has the shared allowance.

We didn't build three larger designs. Iterating on the medium-voltage trunk alone, with the streets as fixed
responses, could save a tenth at most. Reducing the core's chains could save about 5% of a fleet's tracing. Two rings
in one pass would give each loop two chains: AVX2 does twice the operations in 1.5 times the time, so we
estimate a gain of 1.4, for twice the working memory. We didn't try it. [The next round](levels.md) built the first.

### Regions that only losses make

With solar plants alone, a night's region is about 15 kVA wide and 17 Mvar long. Its certified area fell on some
SimBench grids after these changes, at worst to a tenth, and rose on others. The old settings didn't bring it
back, and nor did a gap ten or thirty times tighter. Every setting that we moved changed it by as much, either way.
We left it.
