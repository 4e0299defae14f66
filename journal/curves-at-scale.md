# Curves at scale

## The problem

With [Q(U)](responses.md) on half of the solar plants, sets kept a third of their area on weak feeders, and under a quarter on rings. An easy area with loops was refused. The verifier refused 2% of small areas' summaries.

The last entry blamed the tube, and that was a wrong guess. With the gaps left out, which is unsound, the weak networks kept 97% in the same tubes. Printing the entry that set each pull showed two other causes:

- **In trees, the ratings.** A spoke's gaps moved a flow by twice its rating, in Q, and the bound took that by its size.
- **Behind loops, the unit.** A true feedback of 0.2 became a contraction of 0.58, and one of 0.39 became 0.69.

## What each change gained

Each figure is the mean area of four periods at noon, as a share of the same area's with those plants at no Q. The areas are of 0.3.0's `generate --areas 380 --seed 1`. A search's path moves each by a few points.

| change | radial `a002` | rings `a004` | long mains `a023` | weak feeders `a009` |
| --- | --- | --- | --- | --- |
| Before | 98% | 6%, over eight periods | 31% | 32% |
| No mesh with ramps behind it is a ring | | 24% | | |
| That, and its root solves for the responses | | 65% | | |
| Both, and currents by their hull | 98% | 89% | 42% | 40% |
| Both, and a second proof from half of the pulls | 98% | 83% | 73% | 40% |
| **All four** | 98% | 94% | 74% | 50% |
| All four, with a third proof | 98% | 95% | 76% | 58% |

The root alone, with rings, gave `a004` no answer in the 6 s allowed. The third proof took a quarter to a half more time, and was left out.

Other seeds, of 600 buses, were tried only afterwards. Each is one period:

| kind, three areas each | before | after | time, against no curves |
| --- | --- | --- | --- |
| rings | 0.4 to 26% | 92 to 95% | 4 to 14 times |
| congested | 64 to 96% | 91 to 97% | 2 to 5 |
| weak feeders | 26 to 34% | 44 to 83% | 5 to 12 |
| long mains | 19 to 25% | 30 to 64% | 3 to 9 |
| street grids | no answer in 3 s | 0.4 to 64% | 5 to 22 |

Times are single runs of the dev build, on a busy machine. So the aim of 95% is about met on rings and stiff networks, and missed on weak ones. That of twice the time is missed nearly everywhere.

## What failed

| idea | result |
| --- | --- |
| [Gaps with the witnesses' own weights](alternatives/responses-vertex-gaps.patch), in place of the edges' | It ended nearly all pulls on `a004`, but each witness's exchange then has an error of 1.5 to 2.5 MVA. The four areas kept 63, 57, 19 and 4%. Mixing the two kept less than the edges alone |
| The same with the chord's slope taken as certain, as a ceiling | 69% on `a002`, 42% on `a023` and 10% on `a009` |
| Not counting knees that a small pull could reach | Under 1% |
| A far wider first tube | Up to a third less time, and up to 14% less area |
| Fewer refining sweeps behind meshes | Tubes failed, so it took longer |

## Without curves

The second proof also helps plain weak feeders. On a whole day of `a187` it added 1.6% to the area, and 10% with the stores' energy spread over the day, in 1.7 times the time. It changed three other areas by under 1%.
Weak feeders are among a storm's slowest areas, so they don't get it.

## The verifier

| option | verdict |
| --- | --- |
| Judge the unpulled witnesses under the pulls on record | Not built. It ties the verifier to this prover, and the second proof would have broken it at once |
| **Halve the edges that fail, and then the band** | Chosen. It comes as near the truth as any prover's edges need |

With edges alone, three of a model reviewer's twelve refused summaries failed at a witness. Halving the band only then confirmed ten within 20 s each. One of the others halved edges for ever, while its band used up the slack.
Taking the band after three rounds confirmed all twelve, together with the hull and with blaming one edge for many cells.

The tighter prover then beat the verifier in three more areas, one with no curve at all. The verifier's tube was a quarter wider than it need be, and in one reached a steep ramp that the prover's didn't. Its second effort now trims the tube.

Of 266 fresh random areas it then refused two, and a model reviewer found a third, a tree with heavy losses. The prover knows that a response has a range and that a loss is never negative, and the verifier knew only slopes. It now has that bound too.

One mutant is caught by nothing, and is not in the list: dropping the verifier's (g − 1) x, which other slack hides. The prover's is caught.

## The review

A model that wrote none of this held each new step against its code, and found none unsound. Its own power flow replayed the dispatches of 1,890 small networks in 581,100 states, and none broke a limit.

It found that [split busbars' slopes cancelled](bugs/split-slopes-cancel.md), and that the verifier refused 8 of 831 summaries of very lossy networks. The bound by ranges confirmed seven.
The eighth had no tube, so the verifier now halves the longest edges then. That came after the review, and has no test of its own.

## What is left

- The upper voltage limits now set the pulls on weak feeders. A spoke's gap is greatest where there is room, but its bound counts most at the boundary.
- The exchange's error is a disc, though a gap is nearly all in Q.
- Every responding bus is in the prover's trunk, and every bus with a ramp is a section of the tracer's. Behind a mesh each term takes up to seven sweeps. That is most of the time.
- Inside a mesh, M takes |Z| where Q(U) meets only X.
