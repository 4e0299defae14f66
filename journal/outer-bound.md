# The outer bound

## The problem

`error_mva` must stay under 6% of a region's diameter in every period, on radial and meshed networks, and
the bound may take only a small share of a summary's time. Errors below are in percent of the diameter,
with ample energy. Times are for 96 periods, and were taken on a busy machine, so compare them only in pairs.

## First design: one quadratic form

The Lagrangian was a Hermitian form in the voltages, proved concave by its pivots, in eight `f64` lanes.
Its last commit is "Curve the outer bound by the link that feeds the area".

| step | `tiny` | `rural` | `meshed` | generated |
| --- | --- | --- | --- | --- |
| a ceiling on every line, 16 hints | 12.5 | 5.4 | 10.6 | 6.5 to 15 |
| the feed's losses as a curvature, the direction turned to cancel the mean shift in prices, about 24 hints | 3.2 | 2.2 | 2.5 | 1.6 to 1.8 |

The transformer's ceiling had shifted the prices that devices see, so they left the hint's outputs.
Hints also had to carry the tracer's own price at the interface: the task's direction gave 4 to 15.

## A wrong guess, and a real bug

Whole days of generated areas had periods at 11 to 35. We expected loose discs on loops. Splitting each
hint's gap into its terms showed the loops to cost 0.1 MVA of 10. The causes were others:

- On two meshed areas, the code took the first link for the feed. On a meshed network it need not be, so the
  curvature belonged to a street cable. That was unsound as well as loose. The tests' networks had at most
  14 buses, and random prices leave too much slack to show such an error.
- The remaining periods were the certified set's own: a rim that had collapsed to nine witnesses, and facets
  that cut off four.

Two tests came of it. One makes every limit bind at a network's only state, so that no term has slack to
hide an error. The other judges every period of generated areas, radial and meshed.

## Second design, chosen: a linear bound on each line

The form needed `f64`, since it subtracts large admittances, and up to three attempts to be definite. In
branch-flow variables nothing large cancels, every line is bounded alone, and there is no attempt to fail.
Loops lose their exact angle equation to an inequality on the enclosed area. We expected that to cost a point or two. It cost nothing.

| the same 22 to 27 hints | form: median, worst, ms | lines: median, worst, ms |
| --- | --- | --- |
| radial, 2,966 buses | 2.0, 3.5, 702 | 1.9, 3.5, 166 |
| 12 loops, 2,748 buses | 2.6, 3.7, 704 | 2.4, 3.5, 160 |
| 10 loops, 2,368 buses | 3.1, 4.2, 512 | 2.9, 3.4, 140 |
| `urban` | 3.4, 3.9, 379 | 3.7, 4.2, 96 |

## What else was tried

Figures are the mean over 10 to 12 areas of the day's median.

| change | effect | kept |
| --- | --- | --- |
| each bus's exact share of a loop's current, in place of M | 1.94 to 1.61 on meshed areas | yes |
| using each set of prices at both ends of the band | 1.93 to 1.91, for free | yes |
| 16 hints in place of 32 | 1.72 to 2.10, for half the time and half the hints in the evidence | above 600 buses |
| 64 or 128 prices a hint, in place of all | 1.95 or 1.93, against 1.93. With 16,000 buses, 48 in place of 96 added 3 points | 96, and more on large networks |
| two sweeps for the state, in place of three | 2.42 to 2.59 | no |
| one round of prices before the ceilings, in place of two | 2.42 to 5.50 | no |
| five, four and six rounds, in place of three, two and three | 2.42 to 2.38 | no |
| a disc for the feed where its losses lower the bound (`alternatives/outer-feed-disc.patch`) | 2.12 to 2.10 | no |
| lowering the trunk's ceilings from a first batch's polygon (`alternatives/outer-trunk.patch`) | 9.9 to 8.1 on the 85-bus feeder, nothing on 14 others, and it needs two batches | no |
| thinning hints by the tangent of half their turn, in place of its sine | the day's worst 3.36 to 3.24. Counting a straight side for less than 0.2 raised the median | yes |
| hints from lanes that are not hasty | 1.83 to 1.74, and the day's worst 3.24 to 2.67 | no: it slows the tracer |
| two rounds with the ceilings, in place of three | 0.05 more on 16 areas, for a twentieth of the time | yes, once the rest had become faster |
| one round for the core's discs, in place of three; two passes over the polygon, in place of four | 0.001 and 0.01 more. One pass added 0.3 | yes |
| normals in steps of 1/1024 and bounds in steps of 1/4096 of the width, which a summary packs well | at most 0.06 more | yes |

A later profile at 1,600 buses, in ms a day: the loose polygon 10, loading the hints 3, their state 9, entering their prices 5, the five rounds
10, and the bound itself 5. Most of it waits for memory, since the proof has just emptied the cache. Gathering
the lanes in one pass and working out each limit's terms once took off a little, and no one step is left that is large.

With the tracer and the proof faster, the bound is 8% of an area's time. No phase is over a fifth of it, and each runs at about
10 ns a line, so tuning them all promised under 2% of that area's time. Halving it would take fewer hints or sweeps, and a larger error.

Reusing a neighbouring period's prices was not built. It would save under a third of the bound's
time, and a period's proof would no longer stand alone.

Of the gap at a hint, the largest part is devices that the tracer's smoothing leaves short of their best
response, and the next is the margin at the limits. Ceilings come third.

## Heavy losses: a second, careful pass

On weak feeders, long low-voltage mains and street meshes the error was 5 to 12, and the outer bound alone lay up to 9 beyond the true
region. Nearly all of it was towards import and Q absorption, where losses help and so need ceilings.

We first solved some relaxations as linear programs. These are gaps at one hint, for an area of weak feeders and for a generated one.

| relaxation | gaps |
| --- | --- |
| the first pass | 9.9, 4.7 |
| its ceilings, with the best prices | 7.3, 3.6 |
| and with a slope in w | 4.8, 3.3 |
| and with the polygon's corners in place of its disc | 2.6, 2.9 |
| tangents everywhere, which proves nothing | 0.4, 0.1 |

No one change was enough, and lower ceilings with the hints' prices gained nothing: 8.9 against 7.2, as a mean over that area's hints.
So prices and ceilings are fitted together, by primal and dual steps.

| also tried on trees | effect | kept |
| --- | --- | --- |
| a secant on each device in place of each line, with tangent prices (Cauchy–Schwarz on the offsets from the hint) | up to 5 worse. We expected it to win, but too many devices have almost no price on one of P and Q | no |
| narrowing each bus's w from the flows, or the losses in the polygons | under 0.1 | no |
| 8, 12, 20 and 60 rounds | each gains about 0.3 on the one before | 12, for the time |
| moving the caps in every second or third round | the same to 0.1 | every third |
| a device's step of 2 times its size, in place of 0.5 | up to 2 worse | no |
| a second round of prices before the bound, and proving several rounds' prices | nothing | no |

In a mesh each line's own ceiling was its rating, and those add up to 13 where the true losses are 3. Exact shares would give 4.4 for
the part that the devices move, and one inequality on the total gives 1.6.

| a generated street mesh of 2,143 buses | error |
| --- | --- |
| the first pass | 11.4 |
| with the totals | 7.3 |
| loop weights from the hint's currents, in place of the ratings (not kept) | 7.6 |
| short loops, in place of the tree's. Dropping the areas, which is unsound, gave 5.2 | 5.8 |
| angles counted from the bus behind the feed | 5.2 |

The ceilings cost 0.1 to 0.2 on ordinary areas and over 1 on strained ones, so that figure starts the pass. The gap to the hints can't:
with real stores it is large everywhere. The first pass is unchanged, and the second only cuts further, so stored summaries still pass `check`.

Twelve unsound mutants were tried on the pass's tests. Those of the caps, the corners, the totals' spread, turning and voltages,
the currents' limits and the feed's disc were caught. Three survived: no area on the short loops, a tenth less on the priced total,
and a tenth less of a cap's slope in w. The tests' networks were then made to leave less slack, and those three were not tried again.

What is left on weak feeders is the relaxation itself. A flow's polygon has corners that the voltage limits rule out, and the cap
must still clear them. Splitting each feeder's head flow in two, and taking the worse half, is the next thing to try.
