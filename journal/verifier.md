# The verifier

## The problem

`check` could confirm a stored summary only by finding the same bits again. Forced onto the path that a changed prover would take, it refused 16 of 32 fresh
summaries. So the prover couldn't change without a frozen copy of itself. [The verifier](../docs/internals/verifier.md) is a second, plain proof that must confirm whatever any prover made.

Provers pull witnesses and move facets until their own bounds only just hold. So it isn't enough to be about as tight. The verifier must be tighter at every binding limit of every period.

## Choices

| question | chosen | what lost, and why |
| --- | --- | --- |
| How to judge a quadratic on a cell | One exact test of copositivity, in 60 lines, for limits and facets alike | Storing the poles' places in the evidence. A prototype of that ended the refusals, but it ties the format to one prover's argument. The exact test needs no places, ranks or shares |
| Where the tube comes from | It grows from nothing, with a width for each bus | Storing the prover's widths would halve the time, but old evidence has none |
| The gains | Over each term's star, as the exact hull of the states | A box along an axis over all witnesses, as the prover has. It is looser, and the axis is one more choice |
| The equations | Branch flows, with meshes in their root's frame | One nodal form for everything is shorter. On paper it gives a leaf's current a deviation where the prover has none, so it wasn't built |
| Enclosing a mesh's response | An untrusted elimination, and its residual | Eliminating on discs. The prover needs pairs of `f64` for that |
| Feedback from the voltages | Sweeps to a fixed point, closed by one unit | The prover's separate closures for w and for e. The fixed point also takes an injection that follows its voltage: the leaks already are one |
| The stores' allowances, firm periods | Read from the links and the outputs | Taking them from the evidence, which needs a check for each |

**Sparse or dense magnitudes.** With the dense \|Z\| for every term, a period of `city-mesh` took 71 s, of which 68% was that product. With the elimination on magnitudes for all but
forecast error it took 21 to 25 s. Both are in the code, as the two efforts. The table itself stays dense, because a rated current needs its own row: the prover's sparse bound overstates forecast error
in a lattice fourfold.

**Speed.** These are CPU seconds for one period, on a machine that others kept busy, so they are good to about a third.

| change | `urban`, 2,973 buses | `simbench-day` | `city-mesh` |
| --- | --- | --- | --- |
| Sparse magnitudes | 2.5 | 5.0 | 21 |
| Comparing both ends of the band side by side, and keeping \|z\| | 2.3 | 4.0 | 23 |
| One set of gains for all terms with the same star | 2.4 | 5.0 | 18 |
| Starting an edge's high end from its low end, and a tube wide enough to need no third round | 1.5 | 3.4 | 10.5 |

The tighter bounds below came later, and weren't timed one by one. With the shared hull, a whole day of `city-mesh` took 2,170 CPU seconds, and 292 s on eight busy cores. The targets are a minute on eight
cores for a radial day, and five for that one. `urban` meets its own, at 164 CPU seconds. Weak feeders of 2,670 buses miss it, at 679. A rough first round might save a third. It
wasn't built, because it widens the tube at quiet buses.

## What it refused wrongly

The first version confirmed the first period of all 523 summaries in the corpus. Sampling so little was a wrong guess: it took all periods, and small random areas, to find these.

| summary | cause | change |
| --- | --- | --- |
| A pole at a current limit, with a shortfall that relieves it. It failed by 2 × 10⁻⁴ | \|y\|² was bounded apart from its direction | The error's centre joins the witness's flow |
| One coarse summary of 400 random ones. A sag was 0.3% too deep | The prover's bound on a ring sums by parts, and was 6% tighter at the root | The two products in y_i share one hull, so they cancel state by state |
| A lower voltage limit in a street grid, by 3% of an edge's term | Sparse magnitudes, or stopping at 1% | The second effort |
| An upper voltage limit under both kinds of error, by 2% of an edge's term | One region round a disc plus a segment | Two terms. Judging each end of the band by itself gave half of what was needed, and the second effort nothing |

In the end 519 of the 523 were confirmed in all their periods: 276 of 0.2.0 and 243 of 0.3.0. The other four hadn't finished. About 290 ran before the last two changes. Of the prover with
the tighter bound on forecast error, it confirmed all 972 random small areas, and four periods each of 26 generated ones.

## The review

A model that didn't write the verifier read it against its proof, and found no unsound step. It found that the page promised too much of the limits on the exchange: the free nudge may pass them, and the
first two releases left no room for drift. The page now says both. Its other findings were in what hands a stored day to the verifier, which trusts that day.

## The tests

Seven of 53 mutants survived at first. Power flows can't see a small part of a bound, since other parts' slack hides it, so each step is also held against its own definition.
One is still caught by nothing, and is not in the list: dropping what unlike swings add to an edge inside the band, which is about 0.1% of its term.

Summaries of 12 small areas were also made by each of 122 unsound provers. 29 of those changed no summary. The verifier refused summaries of 20, and confirmed all those of the other 73: a slightly
unsound bound mostly still gives a safe set.

That is why `physics/reference` stays, though the verifier grew from it. The prover's tests hold each of its bounds against that mirror, in the same tube and with the same laterals and rings. The verifier
judges only the result, and would have let those 102 mutants pass.
