# The network proof on weak and meshed networks

This follows [the first two designs](certificate.md). Coverage is the share of the largest convex subset of
Ipopt's region, in the worse of two periods of each strained area. Pulls are means over a day's proofs.

## The problem

The proof was tuned on generated areas. On long feeders, wide bands and street grids it kept 0.24 to 0.80, and a
street grid took 88 s. A [low centre](tracer.md) gave the radial ones 0.92 to 0.95, and the street grid nothing.

To see what was left to gain, we set every gain and range to zero, which is unsound, and ran the same search. That is
the last row below. We then switched them on one at a time, on fixed witnesses:

| street grid, one period | rim's pull | greatest rise |
| --- | --- | --- |
| no gains | 0.11% | 0.039 |
| the rows' gains alone, or the mesh's feedback alone | 0.29% | 0.048, 0.069 |
| the mesh's turn alone, or the range of 1/w alone | 0.13% | 0.050 |
| all of them | 63% | 0.179 |

**No one bound was at fault.** A wide tube raised the gains, and those called for a wider tube. On radial networks
the rows' gains did most of the harm.

## What each change gained

Rows accumulate. Other work changed the search meanwhile, and it is erratic by about 0.005.

| change | weak feeders | wide band | long LV | street grid |
| --- | --- | --- | --- | --- |
| the low centre alone | 0.923 | 0.923 | 0.951 | 0.38 |
| ends' weights, signed gains, a box for radii, the band's peak, separate meshes | 0.962 | 0.965 | 0.966 | 0.70 |
| a mesh's gains from the blends where the equation allows, and its feedback witness by witness | | | | 0.949 |
| a vertex's term in a mesh as a signed value, each end's own w in a row | 0.965 | 0.966 | 0.968 | 0.947 |
| a dense matrix among the junctions | | | | 0.963 |
| feedback over each bus's own squared voltage | | | | 0.968 |
| no gains (unsound) | 0.972 | 0.966 | 0.971 | 0.986 |

- The second sweep is worth 0.003 to 0.007 on the radial ones. It doubles the sweeps, so it runs only under a strong unit.
- A current limit needs no tube if it is written on magnitudes, since (√w − D)² ≥ w − 2D√w.
- Elimination on magnitudes bounded the street grid's binding currents by a median of 4.7 ratings, where the
  magnitudes of the true response give 2.3. Bounding each witness by itself would give only 4.1.

## Laterals

Low-voltage subtrees were most of the rows, and every edge visited each with about 45 operations. We weighed:

| way | why not, or why |
| --- | --- |
| proportional dispatch in two zones, with a small set for each subtree | It changes the tracer, the evidence and the stores, and loses 11 to 25% on long feeders |
| one bound a period on a subtree's terms | It doesn't vanish at the vertices, so every witness pays for the longest edge |
| **three weighted sums of the rows' terms** | 14 operations, no sweep and no turn of a tile. Only the prover knows, and a subtree that would lose much stays in the trunk |

The limit on a lateral's looseness is 10⁻³. Ten times that halves the trunk of a weak area, and costs 0.007 to 0.02.

The first version was **no faster** than the old prover. With every core busy, whatever leaves the second cache comes
from memory, and a bundle of 16 tall laterals took 2.5 MB. Folding tall laterals over several lanes, reading their
table in order, and keeping the ratings' screens in the rows took the prover from 42% of an area's time to 31%.

We aimed at halving the prover's time, and **missed**. With two poles it is about as fast as before, and with six it
is up to 1.7 times as fast. The witnesses' own sweeps now dominate, and they wait for memory. The street grid's day
went from 88 s to 13 s, of which two thirds is the proof. Reusing the slots of a mesh's sweep, and running it only once,
were both tried there. The first gained nothing that we could measure, and the second lost 0.04 of the coverage.
Bundles of 18 to 36 blocks instead of 12 changed the prover's time by under 3%, on AVX2 as well. There, three fifths
of a bundle's terms go to packing and turning tiles that are mostly empty.

## Wrong guesses

- One w for both ends of the band makes the algebra simple. But u = F/w differs between the ends by the same ratio,
  so stiff rows' intervals came out three times as wide as before. Stored summaries showed it, when they failed to check.
- A box for γ is √2 looser than a disc when the flows fill a circle. They are now intersected, for the same reason.
- Putting a vertex's term in a disc from 0 to its value sent half of it through M, and pulled the street grid's rim by 2%.
- Solving a mesh's two band ends apart would gain only 0.007 there, for a third more time. We didn't build it.
- We expected the spokes to fail. With the low centre none does, and the rim's own edges make all its pull.
- Branch flows in a mesh, with loop angles as a correction, have one-signed terms. But the correction is a voltage in
  series, for which there is no tight bound on magnitudes. We weighed that on paper only.

## Checking old summaries

`check` used to require the same bits, which barred any change to the proof. Keeping the old prover would have doubled
the trusted code. It now proves the stored, pulled witnesses with every refinement, and requires that to support the
stored facets. That works only while the thorough proof is tighter than any released one, so each rounding allowance here
is smaller than the one it replaced. It isn't a theorem: three of 20 summaries with forecast error failed at first,
because a current limit was charged at the least w of any witness. The review then found five of nine small street grids
refused: a mesh's new δ and its guessed widths could each exceed the old. δ is now the lesser of both bounds, and a
thorough proof grows its tube from a narrow one. [The figures](earlier-figures.md#the-proof) list what was tried.

## The reference and the mutants

Sampling blends can't see a fault that another bound's slack hides. So the reference takes the prover's own widths and
axes, and each deviation must hold the reference's to 0.1%. It exposed no fault in the prover. Deriving the proof again
for its page did: a mesh that hung from another took that one's root voltage. An independent model's review found the same.

The mutants are one build with a switch for each, since a build for each would take an hour. Three of 68 survived at
first, and each now has a test of its own. The three that survived [the last review](proof-review.md) are among those caught.
Of 23 more from the independent review, four survived: a lateral's backlash and its voltages' rounding, the reach's cross
term, and `confirm`'s own test of the pulls. Only the last has a test of its own now.

## What is left

- Gains for each edge, with the third vertex's share charged to the edges that have room. It is the only way that we
  see to the street grid's last 0.02.
- Letting a spoke trade room between its ends gains nothing while the rim has none.
