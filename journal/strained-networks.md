# Witnesses for weak and meshed networks

The [proof](network-proof.md) has its own entry. This one is about what it is given: the centre, the tracer's
treatment of loops, and when a period is tried again. Coverage is with ample energy, against Ipopt's region
in two periods. The three radial networks are independent samples: long weak feeders, long unrated
low-voltage mains, and a wide band. The machine was shared, so we went by counts where we could.

## The problem

Those three kept 0.23, 0.79 and 0.46 in their worse period, and took four to ten times as long as a generated
area of their size. A street mesh of 2,836 buses took 88 s.

## A low centre

A blend loses less than its witnesses, so it breaks ceilings and never floors. The centre is the only source of
room, and it split its room evenly. It now aims for 0.12 in squared voltage below the ceilings and 0.02 above the floors, and
lowers both aims together where that can't be had. With the old proof, by itself:

| what the centre earns for importing P, and absorbing Q | weak feeders | long mains | wide band |
| --- | --- | --- | --- |
| the plain centre | 0.23 | 0.79 | 0.46 |
| 0.2, 0.4 | 0.51 | 0.96 | 0.93 |
| 0.1, 0.2 | 0.72 | 0.95 | 0.92 |
| 0.2, 0.1 | 0.86 | 0.95 | 0.93 |
| **0.2, 0.05** | 0.92 | 0.95 | 0.92 |
| 0.2, 0 | 0.92 | 0.95 | 0.92 |

We had expected absorbing Q to matter most, since it lowers voltages most. But it also moves the centre's flows away
from every witness's, and a spoke's term is the square of that distance. Aiming higher, at 0.17 below the ceilings, halved weak
feeders' coverage again, for the same reason we think. A dispatch for each end of the band gained nothing on the wide band.

Thirteen ordinary areas kept their area to 0.03%. It costs 0.4% of their time. The plain centre stays for the
anchor and for thin sets, which need room in every direction.

## Chains in the core

A node of the core has 4×4 blocks of sixteen lanes, a kilobyte each. In a street mesh that made the tracer half of the time, at
1.5 µs a node and step, against 0.25 where the core fits the cache. Two thirds of those nodes have two
lines and nothing else. Each stretch of them now keeps one node, and the rest are walked like a section's buses.

| | nodes of the core | steps | area | tracer over prover, in CPU |
| --- | --- | --- | --- | --- |
| a generated street mesh, before | 2,142 | | | 1.15 |
| after | 718 | as many | the same to 0.2% | 0.64 |
| an area with 32 rings, before | 642 | 1,000 | 2,613 | 0.92, in four such areas |
| after | 289 | 986 | 2,612 | 0.54 |

Stretches three times as long saved an eighth more nodes, and took 14% more steps.

**Leaving out weak fill failed** (`alternatives/tracer-dropped-fill.patch`). The step needn't be exact, and half of
its products make fill, so we dropped new joins below a share of their nodes' admittance. At 2% it saved 12% of the joins and took 1.7 times the
steps. At 6% it took 7.5 times. The weak joins are how far transformers share a load, and their multipliers need that.

## One policy for retries

There were three: for a first period, a resumed first period, and the rest. Each retried below a fixed distance from
what recent periods had kept. On a strained network periods differ by more than that, and the best of several tries
raised the bar for the next. So such areas made 220 to 300 proofs for 96 periods.

Now the distance grows with what periods usually differ by, a gain under 0.04% counts as none, and a later run starts from what the last one
kept. Cold lanes also learn their margins from the third try on. They never did, so every thread's first period was its worst.

| proofs a day | old policy, old proof | new policy, new proof | and twice the distance |
| --- | --- | --- | --- |
| weak feeders | 298 | 140 | 125 |
| long mains | 219 | 123 | 115 |
| wide band | 265 | 165 | 151 |
| SimBench with its own devices | 165 | 142 | 128, and one period fell from 0.982 to 0.967 |

The new proof landed in the same minutes, so the middle column is the two together. We didn't measure the policy by itself.

Halving the margin that a pulled probe learns, or ending hasty lanes after 12 steps in place of 30, each left one period of the wide band at two thirds
of its outer bound, and made more retries. Neither was kept.

## Hints

A hint kept its 96 dearest prices. Long mains bind in hundreds of places, and keeping every price worth 0.003% of the
region took their median error from 8.0 to 6.5%. Ordinary areas keep fewer than before. A threshold thirteen times as high cost them 0.3 to 1 point.
