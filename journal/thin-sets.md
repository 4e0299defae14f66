# Thin sets, and days that were wrongly refused

## The problem

The [review of the proof](proof-review.md) left 3 of 1,700 hostile days with no room at their centre, 69 refused
as too rigid and unchecked, and thin sets that kept an erratic share.

Ipopt then minimised the swing across the band for each of the 69: with free stores in single periods, with stores
on plan, and over the whole day. 49 could not come within the allowed miss, and it gave no answer on one. The other 19 were
refused wrongly, and some needed under a tenth of what is allowed.

## Centres

We expected one cause, and found three.

- The tracer judges one dispatch's currents at the band's low end. A cable's charging current is largest at the high end.
- A lane that gives up reports the slack of an iterate that it has not evaluated exactly: 0.025, where a limit was broken.
- On 2,000 fresh areas, two centres lost a slack of under 0.01 when their positions were rounded.

Doubtful centres are now confirmed by power flows, and those with little slack keep every bit of their positions.
Ordinary areas have no doubtful centres, and pay nothing.

## Rigid days

Thin sets shrank towards the centre, which has one dispatch for both ends. So the last resort threw away the very
cancelling that the outer ring had found. They now shrink towards a hub. A tolerance also counted the whole nudge,
so the free 0.8 kVA was lost to exactly the small areas that needed it most.

That recovered 15 of the 19. The other four need 95% or more of the allowed miss.

A steep extra floor, so that the facets could follow a hub that uses energy, changed nothing. The fault was in choosing the hub.

## Tolerances and reach

The contract allows a tolerance only where no exact exchange can be held. The old ladder doubled it rather than shrink a set
below an eighth, even with no band. Over 505 hostile areas and the hard cases, against commit "Record a pass against a stale tie,
and the fix that waits on elections":

| search | periods with a tolerance: full, coarse | coarse but not full | jumps in length | area, geometric mean |
| --- | --- | --- | --- | --- |
| before | 4,387, 4,582 | 572 | 4.7% | 1 |
| twice the swing, and the first size that passes | 3,360, 3,473 | 197 | 2.8% | 1.15 |
| three times the swing, and the size with most area times length, as now | 3,359, 3,516 | 218 | 2.5% | 1.22 |
| the same, looking two sizes further | | | no change | no change, for a sixth more time |
| the same, also nudging slivers up to 6 kVA wide | | | no change | 0.5% more, and 2% for coarse |

Twice the swing lost a third of the reach on the hard case with no reactive control. Areas with no band and no reactive
control now keep less, since they no longer buy reach with a tolerance: urban keeps 0.4 of its length.

## Fallbacks

Holding points from inside the summaries of 1,000 hostile areas missed in 45 of 3,402 tries, by up to 0.2 MVA.
Aiming again by the miss leaves 18. All but four of those miss by under 4 kVA, on sets that are only a curve.

## The outside solver

The referee gave no verdict on 8 of 150 hostile areas with real stores, at its default of 32 series, and its projection looped on 4. In every case
that we opened, the final basis was sound: factorising it again left 1e-13 where the solver had reported 1e-6. The error
is drift from an earlier, nearly singular basis. Loops came from its dual tolerance, which is in the rows' own units.

Our first trials used the failing areas with the same seed, and any change at all seemed to cure them. With fresh draws on 69 areas:

| facets | no verdict | loops |
| --- | --- | --- |
| as they were | 7 | 4 |
| divided by up to 16 | 5 | 1 |
| and the poles' weights in steps of 1/256 of the radius, as now | 2 to 3 | 0 to 2 |
| and coarser slopes and normals | 5 | 1 |
| divided by 64 or 256, with the poles' bounds scaled down too | 2 | 0 to 2 |

Scaling the poles' bounds would let a series that is within 1e-6 of every row lie over 0.5 kVA outside. Cutting off the apex
at the poles did nothing. Making the two poles' columns exactly dependent, or leaving out a chain of links, each took off
about a third, and leaving out the poles nearly all. A lattice 32 or 256 times coarser for thin sets did nothing either: 74 thin areas gave it no trouble to begin with.

The facets can't cure it, and [the referee since has](bugs/referee-leaves-set.md). With the chains' weights made distinct as well, 5 of the same 150 get no verdict and 3 loop, and 3 of 232 fresh ones got none.
Most are wide sets made by one to three devices. On 60 areas of a generated fleet, neither happened before or after, and the worst excess in a row
fell from 3e-8 to 2e-9, where the referee allows 1e-7.
