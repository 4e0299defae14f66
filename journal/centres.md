# The centre, dents and tips on full-size strained areas

[The earlier work](strained-networks.md) was judged on named areas and on generated ones of up to 500 buses. A period *keeps* the
share of its traced outline that the proof leaves. Figures are from one fleet, `generate --areas 380 --seed 1`, and the named areas.

## The problem

While counting proofs for their time, we printed what each kept. Three of nine weak-feeder areas kept 0.59 to 0.73 in their worst period,
and two of six street meshes 0.85 and 0.92. They also made up to 240 proofs for 96 periods. Small areas had hidden this.

Printing the pulls after each stage showed one cause. Every cell holds the centre, so each *spoke* from it to the rim must be safe.
Where one isn't, the witness goes in by 20 to 60%, and no margin or retry helps.

| area | the limit | the centre's room there | what the spoke adds |
| --- | --- | --- | --- |
| weak feeders | a ceiling | 0.16 | 0.26 |
| street mesh | probably a floor | 0.016 | 0.035 |

## Options

The worst of six periods:

| centre | weak, a164 | weak, a187 | mesh, a125 | mesh, a250 |
| --- | --- | --- | --- | --- |
| low, as before | 0.72 | 0.61 | 0.92 | 0.87 |
| less drawn to absorb Q | 0.68 | 0.57 | 0.94 | 0.90 |
| a third of the barrier, so that plants curtail more | 0.92 | 0.70 | 0.86 | 0.91 |
| more room at the floors | 0.70 | 0.60 | 0.98 | 0.97 |
| that, and five times the lean to import | 0.97 | 0.73 | 0.98 | 0.97 |

We expected Q to matter most. What mattered was that the centre has no flows of its own, since a spoke's term is the square of a distance.

The last row as the one default moved ordinary areas' sets by −0.4 to +0.1%, and gave the named wide band a fifth more proofs. A pulled pole also curtails
as much as the centre does. So there are **three centres, and a walk tries the others when its rim is pulled in by 0.7%**. The even one alone would cost a164
a third of its day, and the calm one alone costs a125 2%.

| the choice, by itself | a164 | a250 | a125 |
| --- | --- | --- | --- |
| the day's area | +7.5% | +0.7% | +0.3% |
| proofs | 222 to 176 | 256 to 141 | 220 to 151 |

Two other causes turned up. The tube's rise was fixed at 0.5, and a187 needed 0.54, so every witness was pulled by an eighth. And levelling the
stores filled a line at the even centre's voltage, which left no low centre in a run's first period.

## Dents and tips

Against the largest convex subset of the pulled rim with its sags, the walls are within 0.4% in 28 of 30 periods. So choosing them better gains little.
The named wide band still lost up to 15% of single periods. Rows are separate trials, on runs with one, three and five threads.

| change | the wide band's worst period, against the best run | elsewhere | kept |
| --- | --- | --- | --- |
| none | −9.8% | | |
| a wall's cost by the area that it really cuts, and twelve more candidates | no better | nothing | no |
| tethers stiffened by any side's dent | better | ordinary areas −0.5%, and single periods −7% | no |
| the same, from sides of 8% of the diameter | about the same | weak feeders' worst period +4% | yes |
| hollow probes dropped sooner | −15% | nothing | with the next |
| dents judged against the width, not the diameter | −3.9% | nothing | yes |
| and every probe up to the next corner restarted after a deep one | −2.8%, but −8.6% in a later run | `urban` −0.05% | yes |
| and a witness placed by its inner end where the two ends part | −2.4%, and its error a fifth less | nothing | yes |
| up to 64 probes on the rim | no better | nothing | no |

The last kept row was the real cause there. At a tip both ends of the band have the same support, so the probe reported the end that lay
outside the region. Its neighbours then looked hollow, and were dropped.

## Retries

Stopping when two tries agree, and taking an incurable loss as usual at once, saved 3% of the proofs and lost 0.1%. Neither was kept.
Allowing a try half of the usual loss saved a sixth of the proofs for 0.1%, and seemed to leave the worst periods as they were. We kept it, until a fresh
weak area had a coverage of 0.907. On the weakest networks a loss then excuses the next one: that area's worst period kept 0.90 of its outline with it, and 0.95 without. It went again.

## The time round the kernels

In a radial area's update, all that isn't tracer, prover or outer bound is a fifth, and only packing is over 1.5%.

| change | share before | after |
| --- | --- | --- |
| packing: the table in a loop of its own, or prefetching, alone | 3.5% | 3.5 to 3.9% |
| packing: vector loops round the table, and the next bundle prefetched | 3.6% | 2.6% |
| the poles' gains in vector loops | 1.0% | 0.6% |
| prefetching a period's devices | 1.3% | 1.4%, not kept |

Running each step twice showed what a warm cache would be worth: 13% of the prover, and 26% of the outer bound and packing. That is under a tenth of
the whole, so we didn't reorder the walk.

## What is left

a187's plants could raise its voltages far past any limit, and no centre has safe spokes there. It keeps 0.93 on average. Its worst period keeps 0.84 with
ample energy, and kept 0.74 with its real stores in one run. Only the pulls and the poles need spokes. A proof without them would have to tell the tracer each witness's shortfall, so that
a margin takes the pull's place.

The referee's simplex solver left a set by 10⁻⁶ in one of about 870 series, and by over 10⁻⁸ in a few more. That tail is about five times as large as before the poles ran at their
present pace. Pole weights on a lattice 4 or 16 times as coarse were no better.
