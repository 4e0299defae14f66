# Linking the periods

## The problem

A summary has to let a scheduler spend stored energy, and also charge first and discharge later. The
first needs only an upper bound on what each store gives. The second needs a lower bound on what
every store gained, and a witness that the network limits doesn't move all stores alike.

On the three SimBench samples, the plan leaves 0.55 of the best four-hour export (`of_ceiling`) in
the stores. Filling each battery's least room of the day adds 0.29 to 0.34, and using the room just
before the window would add only 0.01 to 0.04 more. So a fixed pattern could reach 0.85 to 0.91.

## Designs

| design | `of_ceiling` on tiny, rural, meshed, urban | facets a period | status |
| --- | --- | --- | --- |
| A. One share of headroom a period, summing to 1 | 0.55, 0.54, 0.53, 0.54 | 55 to 87 | built: `alternatives/energy-no-poles.patch` |
| B. A, plus a charging and a releasing pole | 0.85, 0.88, 0.79, 0.85 in the same run | 6 more | kept |
| C. One charging pole, spent through a larger share | | | rejected on paper |
| D. Separate up and down shares on one sheet | | | rejected on paper |

B adds about 100 edges to the 210 of a period's proof, and doubles the summary's bytes (152 to 280 kB
on urban). It cost up to 7 points of coverage until the prover learnt to pull a pole rather than the
rim; now it costs none that we can measure.

C fails because one share pays for both directions. Once the pattern has filled the room, nothing is
left for the share that would discharge it. Reserving room for it cut the reach of a single period.

D needs two convex over-estimates on one triangulation. The down share is zero at the export tip and
large just beside it, so its over-estimate is not zero where it matters.

Links as prefix sums have thousands of terms, and whole hours of charging go uncounted if they are
thinned. Two state columns make them exact with four terms each.

The first version of B could release only what it had charged. Trading a day with two price peaks on
`tiny`, it kept 0.58 of a central AC optimisation's savings, which the four-hour test doesn't show.
Opening `banked` at the share that every store has in stock needs no new column, but gave only 0.59
there. We did not then know where the rest went. The proof slowed the poles by up to 90% on congested
areas, and `of_ceiling` fell to 0.44. The proof in branch flows no longer does, which brought those to 0.88, but
`tiny` only to 0.67. We suspected the chargers, which cycle only once.

They are not the cause: without a network, they make only 5 to 19% of the savings. One lumped battery for a
generated area shows where it goes:

| the battery has | savings |
| --- | --- |
| all its stores' energy and power: 90 MWh and 33 MW | 100% |
| only the pattern and the loan, 67 MWh | 76% |
| and the poles' pace, 21 MW | 66% |
| and the 0.7 of a pole that the facets allow | 57% |

`energy_use` brings that area back to 65% of what all its stores could save. The first two steps come from moving all batteries in step. The last is the sag in
Q between a pole and the far side of the rim. Turning the poles either way in Q lost up to 11%. A faster
pattern, or a larger loan, moved the savings by −3 to +2% and cost up to 5% of a four-hour export. So 95% needs
more poles, for classes of store and for both sides in Q. Each pair adds a third to the proof's terms, and none was built.

## What failed

- **Poles with the usual margins.** Their edges to the far side of the rim are the longest in the
  proof, so they were pulled 30 to 60% of the way to the centre, which slows the cycle. A voltage
  margin of 0.01, 0.02 and 0.03 pu gave 0.71, 0.76 and 0.80 on one generated area.
- **Cutting the pattern of stores on congested feeders.** We guessed that one feeder was slowing all
  the rest. A pass that cut such patterns changed no figure by more than 0.001, so it went. The
  slowness was the pull above.
- **Choosing levels by the mean loss of power range.** It picked 1/8 and 0.35, and kept 0.84 to 0.90
  of a one-hour block. Weighting one, two and four hours picks 1/8 and 1/4, and keeps 0.97 to 0.99.
- **Equal weight on those three blocks.** Where stores saturate early it picked 1/16 and 0.18, and a
  one-hour block kept 0.91 to 0.94. Four times the weight on one hour gives 0.99, and costs those
  areas 5% of their lowest slices. Weighting the power to give, not the whole range, changed nothing there.
- **A faster pattern, or more of the room for `energy_use`.** Six periods for eight lost 2% of the four-hour
  export, and 95% for 90% lost 1%.
- **Budgeting standing use in `energy_use`.** With very large stores that is next to no energy, yet wide
  bands ran out of it and failed. It is now priced by the links.
- **Shares of 1/10,000 for very large stores.** The facets' slopes reached 70,000, and the referee's
  projection once looped without end on the solver's noise. Allowances are now scaled so that the top
  level is near one half.

## Reuse

A period's proof depends on its allowances but not on the stores' energy, so the links can be
rescaled by the store that lost most headroom. The next cycle then costs 7 to 10% of a full one.
Retracing from the last cycle's multipliers was the alternative: it would still prove every period,
which is over half of the time. A test found that the prover's bounds depended on the whole window,
so a reused period failed `check`; they now depend on the period alone.

## The anchor

The prototype used cuts and a linear program over every store and period. One cut a period relieves
one feeder a round. Alternating projections relieve all feeders at once and need no solver: the
tracer does one side, and the other is a taut string for each store. They are a heuristic, so a day
that is feasible by a hair may be refused.
