# Poles on weak networks

## The problem

One day's `referee value` was 0.07 on `weak-feeders`, 0.29 on `wide-band`, 0.42 on `long-lv` and 0.47 on `mixed-stores`.
We blamed the proof's pull on the poles for all four. Printing each pole and the best series showed different causes.

| area | pull on the poles | the main loss |
| --- | --- | --- |
| `wide-band` | 0.4 to 0.9 | The pull. A pole's weight also stops below 0.55, so the best series hardly used them. |
| `weak-feeders` | 0.35 to 0.8 | Curtailment. It has 30 MW of plants and 4 of batteries. The plan is 33 MWh outside the set, and a pole exports 2 to 7 MW less than the ground does. |
| `long-lv` | 0 to 0.35 | Not isolated. |
| `mixed-stores` | about 0 | Pace: the fast poles move 29 of 59 MW. Savings also count from a plan that already trades. |

The trader that `value` compares with has no network beyond `outer`, so on `weak-feeders` it sells power that may be impossible to carry. We did not measure how much.

## Options

Savings kept on `wide-band`, for two price shapes. Small changes move these by about 0.03, so close rows don't differ.

| change | two peaks | solar dip |
| --- | --- | --- |
| none | 0.14 | 0.29 |
| a firm 0.015 pu more under every ceiling, at the poles | 0.14 | 0.30 |
| poles turned to absorb Q | 0.16 | 0.29 |
| poles at half their pace | 0.15 | 0.27 |
| a dispatch for each end of the band, at the poles | 0.16 | 0.31 |
| 0.003 pu under the ceilings at the rim, which costs coverage | 0.18 | 0.32 |
| a dispatch for each end, on the inner rings | 0.19 | 0.34 |
| that, and poles traced like a low centre | 0.25 | 0.41 |
| that, and a margin on the inner rings: kept | 0.26 | 0.39 |

A firm margin fails because some buses can't have it, and on `long-lv` it took the solar dip from 0.75 to 0.25. A spring
gives each bus what is cheap there. At night the slow poles are then no longer pulled, but the fast charging ones still are, by 0.8.
Slowing them first helped in one run and hurt in the next, so it went.

## Why only on weak networks

Low poles took `mixed-stores` from 0.36 to 0.21 on two peaks, and were no clear gain on `long-lv`. So a walk switches
once a proof pulls its poles by a mean of 0.5. That mean never passed 0.25 on 14 generated areas and the four samples, or 0.46 on `long-lv`.
Those areas do the same work as before.

The first version lost up to 0.4% of the set's area, and a test of the outer bound caught it. Facets move in by a share of their sag to
the poles, so weak networks now give a third of that share. Their sets are 1 to 3% larger than before.

The pace of the test's small feeder shows the trade: the curtailing pole rose from 0.38 to 0.85 MWh a period, while the other charging pole fell from 0.92 to 0.81.

## What is left

[The figures](../docs/figures/storage.md) are far below the aim. [The pace of the poles](storage-pace.md) has what we learnt later.

The room at the two ends of an edge from a pole to the rim must
cover its whole rise, and every pole is in every cell. Poles that join only the near side of the rim would need far
less room, but that changes the checker.
