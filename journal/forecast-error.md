# Bounding forecast error

## The problem

A feasible street grid was refused once it stated a load error of 10%, and another took ten times as long with 5%. On lattices of our
own drawing, a solar error turned out to be worse: at 20%, a town mesh kept a sixth of its set at noon.

Sizes below are mean areas at full `energy_use`, in MVA². Times are CPU seconds of single runs, in the development profile on a very
busy machine. The lattices have 540 to 1,618 buses and 129 to 1,536 loops. Neither they nor the town mesh are in the repository.

## Loads: the plain M

The terms reached a mesh's currents through the junctions' matrix. Forecast error, the unit and the summariser's reserves went through
the plain M. As shares of the rating, at the worst watched branch:

| | plain M | junctions' matrix | exact rows | exact, to first order |
| --- | --- | --- | --- | --- |
| the refused grid | 0.53 | 0.144 | 0.134 | 0.122 |
| the slow grid | 0.37 | 0.108 | 0.093 | 0.083 |

Exact rows would gain another 1.5% of a rating, for a backward sweep per rating or a matrix of ratings by buses. We took the junctions'
matrix, which was there already, and made the second sweep of the error the rule. By that alone:

| a day | before | after | with no error |
| --- | --- | --- | --- |
| the refused grid | refused | 80.5 in 19 s | 82.0 in 14 s |
| the slow grid's `error_mva` | 8.2 in about 100 s, as a tester reported | 1.5 in 15 s | 1.3 in 13 s |

A mesh of over about 1,000 junctions had no matrix, so the limit is now about 5,000. With no error, a lattice of 1,600 keeps the same
set, in 31 s for four periods against 40.

## Plants: every witness paid for every plant

That first change made one sunny lattice worse, from 143 to 112, probably because smaller reserves held fewer periods firm. There were four faults:

1. Witnesses that import have their plants off, but left room for the whole shortfall. Now each has its own *exposure*.
2. A shortfall left a mesh as a disc, so it counted as reactive power in the transformer above. Keeping its box halved the root's swing.
3. The tracer kept the ceiling's reserve at the floors too, so the proof pulled witnesses that a margin would have saved.
4. Nothing asked whether the top of the plants' range was worth its room. Now single probes are held firm.

Eight periods from noon, with a solar error of 20%:

| | square | sunny | long | `rural` | `urban` | `meshed` | long low-voltage mains |
| --- | --- | --- | --- | --- | --- | --- | --- |
| no error | 139 | 198 | 150 | 1,678 | 2,389 | 3,542 | 13.4 |
| the first change only | 93 | 92 | 44 | 1,386 | 2,331 | 2,793 | 12.2 |
| every period firm | 135 | 190 | 144 | 1,554 | 2,306 | 3,365 | 12.9 |
| 1 to 3 | 103 | 127 | 92 | 1,442 | 2,346 | 2,866 | 10.3 |
| and probes towards import firm | 120 | 156 | 112 | 1,555 | 2,347 | 3,278 | 11.7 |
| or all but 120° round export | 129 | 174 | 120 | 1,610 | 2,374 | 3,503 | 12.2 |
| or the whole boundary | 135 | 190 | 126 | 1,554 | 2,312 | 3,350 | 12.9 |
| **or whichever reaches further** | 135 | 190 | 126 | 1,608 | 2,363 | 3,511 | 12.9 |

Faults 1 to 3 were not measured apart. Holding every period firm is simplest, but curtails a fifth of the sun on plan. No fixed rule suited
both lattices and trees, so a few directions are traced both ways every fourth period. The reserves' share for a shortfall's lost direction hardly
matters: from 0.2 to 0.6, the area moved by 1%.

## A second generator

A tester's generator then showed eight more refusals, most at noon where fixed rooftop plants export. Two changes ended four:

- The reserves took fixed generation for a draw, and charged every rating the widest swing of voltage in the whole area. They now sign the first, and take each rating's own node. That ended one.
- So exact rows were needed after all: where a few long streets hold the power, the cheaper bounds gave 0.56 of a rating for a true 0.15. A current whose bound is
  over 8% of its rating now gets its own row, found once. That ended three.

## What is still loose

- The other four have [their own account](bugs/fixed-export-refused.md).
- The town mesh keeps 629 of 977 at noon, up from 160, where firm periods keep 943.
- On `sunny`, the proof lets a shortfall raise a squared voltage by 0.045, where the truth should be near 0. Sums of segments lie in an ellipse that
  the existing centre and radius give for free, but on paper that removes only half. The rest is the gains, which hold over all witnesses. It was not built.
- `long` keeps 126 where firm periods keep 144. Its tube is fitted to the whole shortfall, which is the likely cause.
- In the evening peak, `square` kept 62 of 88 at a load error of 10%. We don't know how much of that is real.

## Refusals

Every search for a centre is local, so no refusal is a proof. None now says "no dispatch keeps". It says what was not found, and whether a power
flow keeps every limit on the forecast itself.

## How it was judged

The referee ignored forecast error, so `safety` now replays the worst errors for each period's tightest limits. In `tests/shapes`, a limit just inside the
worst blend under its own plants' shortfall must cause a pull. One older test took a fifth of the forecast off any cap, which is more than is promised
and no longer holds. It now caps the plant at what is left, in 16 directions.
