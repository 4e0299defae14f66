# Fewer witnesses

## The problem

Tracing, proving and packing were four fifths of a summary, and each goes with the number of witnesses: 54 a period, with 470 edges. We aimed at a third of the tracer's time, and at half to two thirds of the proof's terms.
**The edges are at 0.6 to 0.8, and the tracer at about 0.7. So the first aim is missed by far.**

[Earlier tries](summaries.md#fewer-witnesses-what-failed) had only moved thresholds. This time we plotted single periods. Another generator's areas were mostly rectangles, with 33 probes on the boundary where 12 do.
A side's sag drew probes in even where they gained nothing, and dropping a probe marked its side as flat, however much it had held.

Figures are for three samples: 8 generated areas with forecast errors, 8 without, and 12 from the other generator. **Size** is the mean (P, Q) area at full `energy_use`.
**Value** is a linear program's savings over the summary, for two days of prices. The machine was overloaded, so we went by counts, and by the tracer's time over the proof's in the same run.

## What we kept

| change | by itself |
| --- | --- |
| Places by a shortest path along each ring, and numbers by what batches cost | At 17 probes on the boundary, generated areas lose about 1.5% of size. The old rules lost 2.6% at 16, and 1.1% at 20. The other generator's take 14, and lose 0.35% |
| Facets give less of a shallow sag to the poles | Generated areas gain about 1.2% of size, for 0.4% of value. That pays for the row above. The others gain 0.15% |
| Inner rings three times as loose, unless the proof pulls them | Without that exception, `long-lv` lost up to 6% of its value |
| A strained boundary, and the first period's, are finer | `wide-band` and `long-lv` gain 0.5 to 0.9% of size |
| No side counts as sagging by over a tenth of its length | One bad proof had cost `wide-band` the probes at its tip. Its worst period's error was over 10% in seven of eight runs, and is in one of 24 with any such bound |
| A boundary of over 30 probes gives 32 hints | `wide-band`'s median error falls from 5.2 to 4.7% |
| A pole's slower tries start from its first, and give up sooner. The contest for firm power has one dispatch | About a tenth of all steps |
| Gaps, barriers and sections a little looser | 2 to 5% of the tracer's work each, for under 0.05% of size |
| The share that facets give goes smoothly with the network's resistance, and not by its centre | Nothing that we could measure |

A set without poles has a finer boundary, of 25 to 29 probes, since each has 4 edges and not 10. `referee coverage` judges such sets, with ample energy.
At one price for both it gave 0.977 to 0.982 on the four samples. So a set with poles leaves out more between its probes than that figure shows, and less for its poles than it did.

## What failed

| tried | result |
| --- | --- |
| [One dispatch for the boundary's probes that gain least by two](alternatives/layout-one-dispatch.patch) | A tenth of the tracer's time for 0.05% of size on generated areas. But the multipliers don't tell what it costs: `tiny` lost 0.7%, and `wide-band` 6% |
| Poles that start from the last stretch's | 1% of the time. But lanes kept stale reactive powers, the proof pulled them by 0.2, and two runs of one day differed by over 1% in several periods |
| Giving only what keeps each facet level with the one that sags most | 0.66% of size for 0.4% of value, which is worse than giving less everywhere |
| A low price on a second batch for the boundary | Areas took 16 or 22 probes by chance, a step of 1% in size |
| A top level that reaches 98.5% of the stores' power, not 97% | Up to 1.2% of size on the samples, for up to 0.7% of their value. Generated areas gained nothing |
| Letting a release curtail 8%, not 5% | Generated areas gained 0.7% of value, and `tiny` lost as much |
| A hasty gap of 10 or 30, not 3 | 9 to 30% fewer steps, for 0.1 to 0.6% of size. From 4.5 on, a mended witness passed a limit in the tests |
| No adapting at a post | 4% of the tracer's work, for 0.05% of size |
| 32 witnesses in all, for two batches in the proof | 5 to 7% of the inner slices on generated areas |

**Wrong guess:** that a smaller network for the tracer would be the largest gain. Its walk over the buses is 5% of a summary, and sections twice as wide saved 4% of the tracer on generated areas. So we didn't build one.

## The roofline

A period now has three solves. At least each must sweep once, and the two leaders step and sweep again: 5 sweeps and 2 steps. The legs take about 6.3 and 3.3.
They are only 55% of the solves' time, though. Poles have 16%, the posts 14%, set-up 8% and the first period 6%, so the day's mean is 12 sweeps a period.

## The slowest verification

A setpoint on the edge calls for three searches, which mostly can't reach it. Each built the tracer's model for all 96 periods, up to five times, and judged a dozen blends at each of several aims.
The model is now for one period. A quick search ends once the tracer's own exchange falls short too, and leaves more room only if the judge has refused something.
Those two took about 16 such setpoints in six areas from 3.0 s to 1.6 s, in single runs. Leaving out the last blends too gave 1.0 s, but plain outputs then missed by up to 0.02 MVA more, so only the search that needs an exact answer does that. The model's gain was not measured by itself.

## What it costs

Against the commit before this work, size is −0.29% on generated areas without errors, and −0.12% on the other generator's. With errors it is +0.39%, but calibrated reserves, which came at the same time, gave about 0.7% of that.
Single periods lose up to about 1.2%. With their real stores, `tiny`, `rural`, `meshed`, `long-lv` and `mixed-stores` lose 0.5 to 0.8%.
`referee coverage` is 0.984 to 0.987 on the four samples. On `weak-feeders` it fell from 0.963 to 0.955.
