# The search for thin sets under Q(U)

## The problem

SimBench's largest urban grid has 57 MW of range in P, and 1.9 Mvar of free Q. Its curves absorb 1.5 to 3 Mvar more at the top of the band than at the bottom. Ipopt finds a region of about 30 MVA².
The search kept 0.5 to 1.1 of that, even with a prover that had no gaps.

Printing the witnesses showed three causes.

1. The side of most Q is hollow, so the layout dropped its probes as sunken, and left one edge of 53 MW.
2. Those probes had each found their own way to raise the losses with stores that work against each other. Neighbours reached 4.2, 5.0 and 4.3 Mvar.
3. Once the boundary was right, the floors cut off all that costs no energy, and the period counted as having no inside.

## What each step gained

Each figure is one period near noon, in MVA², with the proof by comparison networks unless it says otherwise.

| step | within the walls | least energy use |
| --- | --- | --- |
| Before | 0 | |
| Stations in P, reached along one path (with no gaps) | 47 | 0.14, where 0.003 is free |
| Floors that rise gently from the lowest ring | 30 | 0 in that period, and 0.14 to 0.17 in the next two |
| The lowest ring at stations too, and rings joined side by side | 26 to 43 | Low enough in 9 periods of 10 |
| Nudging the sides apart in the others | 26 to 51 | Low enough in all but one |

With all of it, a public area with closed rings, which the older prover still serves, went from refused to 11.7 MW of range.

**A wrong guess.** We planned to make the band's two ends agree on one exchange, by alternating between them. The winding theorem doesn't need that: each wall only needs the end that reaches less far.
Ends that strive to agree take different dispatches, and lose their losses in between. So a lens does the opposite.

## Two more faults

**A tether of 10⁷.** A dent is a depth over a squared length. Probes in one corner are next to no distance apart, and a long side later inherited their dent. On two buses with Q(U), the set fell from 0.46 to 0.16 MVA² as the day went on, in 128,511 steps.
A side now sags by at most its length, which gives 0.46 in 2,319 steps. Of 76 areas without curves, that changed 15, by −0.53 to +0.72%, and saved 2% of the time. So it is on only with curves.

**The ladder.** A calm night with only Q has a thin set in 60 periods, and each took over 30 proofs to find its nudge and size. Trying the last period's first took the day from 2,068 proofs to 466.

The hub alone now shows the proof's error first, so that no smaller nudge is tried. That took it to 398, and the area with rings from 714 to 422.

**A centre that never has room.** On a rural grid, the usual centre failed in every period, at 100 ms each time, before one nearer the plan served. Starting with the last period's took the day from over 21 s to 11 s.
Centres with a dispatch for each end of the band didn't mend it, and moved three other areas by −3 to +2%. They weren't kept.

## What is left

- A lens has no rings between the lowest and the boundary, and the plan is no witness.
- Its length must lie along P.
- A nudge changes nothing in the network, yet each try proves that again.
