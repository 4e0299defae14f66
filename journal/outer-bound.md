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
must still clear them.

## The same bound on every processor

`check` refused three of six strained summaries when only one of the two processors had fused multiply-add. The careful pass magnified
the rounding to 2% of the diameter, and the first pass has choices that could flip too.

| option | verdict |
| --- | --- |
| keep the multipliers in the evidence | They are dense: a cap and a tangent for each line and lane, about 130 kB a period for 2,000 lines. Evidence 4 needs the search anyway. Not built |
| let `check` search until it proves each claim | It may never get there. Not built |
| never fuse | The core's sweep is shared with the prover, which fuses. Not built |
| emulate fusing, as the prover does | Chosen. It failed before only because each emulation was inlined |

The price is that the search is part of the stored format: a release that changes it must keep the old one for old evidence, as
`Bounder::whole` does for version 4. One more trap showed in a test with two threads. The careful pass read one price that the first pass had left in
its working space, which another thread may have taken. A test now runs each pass on used and on fresh space.

A rewrite then refused 4 of 101 stored summaries of version 4, which our own 19 had not shown. It had moved the priced limits into the long sum, whose allowance for
rounding is over `check`'s fixed slack on a large area. They are summed apart again. The order of the sums still moves a bound by up to 1.2 × 10⁻⁴ MVA, so version 4's slack now grows with the area.

## Laterals

A twentieth of a generated area's lines have four fifths of its losses. We expected three times the speed from leaving the rest out of the rounds, and got 1.3.

| step, on ten ordinary areas | speed | median error, from 1.774 |
| --- | --- | --- |
| rounds on the trunk only, with a tenth of the losses in laterals | 1.2 | the same |
| one fused sweep in a few cells, and discs for polygons | 1.34 | 1.802 |
| all that hangs from one bus as one lateral, since short loops were mispredicted; a cheaper polygon cut | 1.53 | 1.802 |
| one impedance for each lateral's losses in the trunk's state | the same | 1.790 |
| a twentieth of the losses, for the careful pass's sake | about 1.3 | 1.785 |

We guessed that memory was the limit, but a 500-bus area took as long for each line. The old loops ran 230 instructions for 45 useful ones, and the new one runs 175 for about 110.
Half of the losses in laterals cost the first pass only 0.06, and 15% would make it 1.6 times as fast as at the start. But the careful pass has caps only in the trunk, and at a
tenth `urban` went from 1.67 to 1.92. A second, deeper trunk for the careful pass would have both. It is the next thing to try.

On loops, closing them in every other round of prices cost 0.006, and two rounds for the state 0.004. The table of shares is now built and used in lanes.

| also tried in the careful pass | effect | kept |
| --- | --- | --- |
| rounds on the trunk only | three times as fast, but `long-lv` 6.2 for 3.8: its limits bind at leaves | no |
| the steps' sizes in every third round | a tenth faster, and `weak-feeders` 8.0 for 7.2 | no |
| closing the loops in every other round | `city-mesh` 7.0 for 6.3 | no |
| prices for the laterals' currents | 0.01 | no |

## Weak feeders: corridors

Against Ipopt's regions, the gap was the outer bound's: 6.5 to 6.9 of `weak-feeders`' 7.1 to 7.6, and 5.7 to 5.9 of `city-mesh`'s 6.4 to 6.6.
We solved one feeder's relaxation as a linear program. These are its gains in MVA, towards import and at 70 degrees from it, where the gaps were about 0.35 and 0.6.

| what holds each line's (S, w) | gains |
| --- | --- |
| the exact polygon of S, by 16 linear programs a line | 0.19, 0.18 |
| corridors from further in | 0.02, 0.10 |
| those from further out | 0.06, 0.24 |
| both | 0.10, 0.29 |
| both, with the busbar's voltage known | 0.15, 0.29 |

| step | `weak-feeders`' median |
| --- | --- |
| before | 7.2 |
| corridors | 6.4 |
| each polygon from its children's envelopes | 5.8 |
| caps that start in the middle of their envelope and move a sixth as fast, and smaller steps for devices | 5.3 |
| stages for as long as they pay | 5.1 |
| a second fit from the smaller polygons (not kept) | 5.0 |

We expected more varied aims to help, but near twins did better, since the best of several noisy bounds counts. The time that laterals saved on these areas went into the corridors and stages.

`wide-band`'s worst periods had no hint for a whole side of the region. An aim that starts so far off gains nothing for 20 rounds, and needs 60. So the pass now goes on in that case. Doing
so on a street mesh took five times as long for 0.1, so there only a gap over 8% gets further stages, five in all.

## Street meshes: still 6

At full import `city-mesh` loses 1.6 MW. The totals allow 1.5 more, the loops' areas 0.4 and the lines' ceilings 0.25. We expected offsets to take a fifth off the totals. They took 5%,
since the voltages there are at their lower limits anyway, and the error fell by 0.25. The rest is Q: the ratings hold it near zero, but the totals let every device have its most.

## Mutants

Nineteen unsound mutants were tried on the corridors, envelopes, laterals, offsets and shares. One survived, a wrong sign where the totals restate a bus's power. It has a test of its own now.

## A second model's review

A model that wrote none of this derived the laterals, corridors, envelopes, caps, offsets, totals and shares again, and held the code against them. It found no unsound step.
It read the allowances for rounding term by term, but did not count their units.

The tests had no negative resistance or reactance, no unrated line, and no core with a second block of shares. `tests/awkward.rs` now has these, with far taps, large shunts and prices that
aren't numbers. In 20,000 such networks of up to 14 buses, and over 800 with each branch cut in four, no bound cut off one of Newton's states. Three traps were the test's own:

- Changing a `Day`'s taps leaves its scaling stale. The leaks then keep the bound sound but loose, so the test changes the case file.
- A collapsed state gives a lower voltage limit below zero, which no area can have. Those networks are skipped.
- With a band, the feed's disc at the low end may cut off a state at the high end, as the theorem allows.

| replaced test | verdict |
| --- | --- |
| caps | As strict: the same inequality on four times the networks, with four times the caps that must touch |
| totals | As strict: the old one also judged each part by itself |
| careful pass | It ran twelve rounds as before, but the pass now runs up to sixty. It now judges all ten stages |

The slack for evidence 4 is a share of the largest exchange, not of the polygon's width, and the user's manual didn't state it. It does now. The checker finds that polygon itself, and the claim must
hold it, so evidence can't buy more slack. The slack is by facet, so on a polygon thinner than twice the slack, nearly parallel facets could cut off more along its length. The fixed slack always allowed that.

## Stopping the careful pass sooner

With forecast errors the pass was 11% of a fleet's time. The hints then leave room that `outer` doesn't, so the gap never fell to 4% and all ten stages ran.
We recorded every stage of 14 areas. These are mean gaps, in percent of the diameter:

| stages | 0 | 1 | 2 | 3 | 5 | 10 |
| --- | --- | --- | --- | --- | --- | --- |
| a generated street mesh | 14.6 | 7.5 | 7.2 | 7.1 | 7.0 | 6.9 |
| `weak-feeders` | 9.7 | 6.3 | 5.7 | 5.5 | 5.3 | 5.1 |
| `wide-band` | 3.85 | 3.8 | 3.5 | 3.46 | 3.45 | 3.39 |
| its second pass | 3.39 | 3.39 | 3.36 | 3.36 | 3.34 | 3.34 |

So a stage must now close the gap to earn another, and the second pass is only for far aims. Whole summaries of ten strained areas took 3 to 53% less time, and their mean `error_mva` grew by
0.5 to 6% of itself, and once by 14%. Starting at a slack of 1.5%, not 0.6%, saved 28% of a rural area's time, and took its median error from 2.0 to 2.9% of the diameter.
But it left 10% in some periods of a city. So it stays at 0.6%, and the pass starts only if the gap is over 3%.

Four upgrade tests then failed: `check` no longer found the tighter bounds that 0.2.0 and 0.3.0 had stored, even by aiming at them. It now falls back on the patient pass first.
And [an old bug](bugs/city-mesh-error-too-large.md) came back, since our 14 areas lacked its kind: its gap stays at 10% for two or three stages, and then falls to 3.5. So a gap that has hardly moved gets six stages, and the rest too if it then moves. So does one over 8.5%, since two periods still stopped at 10.5%.
The times above are from before that.

## Stopping once the bounds have settled

That waiting made the pass 8% of a drill of our fleet with forecast errors, and 20% of 30 areas from a generator that we had not tuned to. And the start at 3% had taken `urban`'s mean error from 2.2 to 3.0.
A gap that doesn't move has two causes, which the gap can't tell apart. The stage's own bounds can. These are how far the best of them passes beyond the gap's corner:

| area | gap at first | room after stages 1, 2 and 3 | gap after ten |
| --- | --- | --- | --- |
| the old bug's city | 10.7 | 10.1, 1.1, 0 | 5.0 |
| a foreign area under forecast error | 13.9 | 0, 0, 0 | 13.9 |
| a wide band, from its other end | 4.9 | 3.8, 3.9, 3.9 | 4.9 |

So the pass waits only while that room is over 0.3 and falling. Most strained periods take two or three stages, and it starts at 2% again, which gives `urban` 2.3.
The other changes were each tried on 16 to 22 strained areas, in every third period:

| change | effect | kept |
| --- | --- | --- |
| corners grouped by their w, so that most need no test of their side and no second visit | moving the caps had been a quarter of the pass. 0.3.0's bounds are still found again | yes |
| caps moved once a stage, twice as far | 0.01 more error | yes |
| one stage in a street grid, if it closes a quarter of the gap | a stage less, for about 0.4 | yes |
| rounds without the subtrees that have no device, whose power and voltage limits go to the bus that they hang from | 18% off the pass on nine foreign areas, and 1% on ten of ours. No mean error moved by over 0.04. We had expected half on the foreign ones | yes |
| the steps' sizes in every second round | a tenth faster, and `mixed-stores` 7.7 for 7.0 | no |
| stages of four rounds | a third fewer rounds, 0.1 more, and the city's worst period 12.8 for 6.6 | no |
| twice the least gain, and a room that must fall by 30% | a fifth fewer stages, 0.1 more, and the city's worst 12.4 | no |
| remembering earlier stages' gains | half as many stages again, for 0.06 less | no |
| cutting again by all earlier bounds; aims further apart; devices at half or twice the pace; faster limits | nothing, or up to 0.14 more | no |

Against the patient pass, `weak-feeders` is still 5.4 for 5.1.
