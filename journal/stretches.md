# Longer stretches, and a last search for time in a summary

## The problem

A storm was to be 2.5 times as fast as in 0.3.0, with sets at most 0.5% smaller, in half the memory. **Only the sets' size was reached.**

A storm of 48 areas on four cores left 0.6% of them idle, and an area cost about as much in it as alone on equally busy cores. So it is bound by the summaries' processor time.
Percent of that, with AVX2:

| areas | proof | tracer | outer bound |
| --- | --- | --- | --- |
| 126 generated, with forecast errors | 31 | 29 | 14 |
| from other generators | 24 | 25 | 21 |
| from one more, which nothing was tuned to | 31 | 21 | 24 |

Of the first row's time, radial areas took 43%, rings 35%, street grids 15% and weak networks 6%.

## What each change gained

| change | by itself | its roof |
| --- | --- | --- |
| [Asking for tables ahead](waiting.md) | 5% of the time | 34% |
| A day that starts easily has one or three [stretches](threads.md#a-star-of-eight-stretches), and not eight | 14% of the tracer's steps on 15 small areas, and 7% on the radial one | Seven posts, each about a period's work |
| A tree's power flow stops at a move of 0.03, where it went on to 0.008 | 5 to 10% of its rounds | One round |
| A mesh's link is weighed only if a screen finds it near a limit | 0.6% of the time | 1.7% |
| The careful pass aims where `error_mva` is measured | 7% of its stages, and 4% of the error on other generators' areas | 7 to 18% of the time |
| A shallow sag is given less room, and a floor leans less | 0.34% more area, for 0.6% of the poles' reach | |

The loops' currents now come from a pruned sweep, and a mesh's steps reuse their slots. Neither was timed alone.

## The whole

Processor time as a share of `599ed1f7`'s. Both builds took turns of 50 ms on one core, which is good to 1% on a machine where single runs vary twofold. No whole storm was timed.

| 42 generated areas with errors | 32 without | 22 from other generators | 18 from the one more |
| --- | --- | --- | --- |
| 0.92 | 0.93 | 0.92 | 0.91 |

The 32 take 0.51 of 0.3.0's time in all, and each takes 0.75 on average.

The sets' summed area and mean `error_mva` against 0.3.0, over all periods:

| areas | `599ed1f7` | `a6c443ab` |
| --- | --- | --- |
| 49 generated, without errors | −0.52%, −3% | −0.14%, −7% |
| 20 from another generator | −1.04%, 0% | −0.97%, −2% |

Three areas make most of the second row. The worst lost 6.6% to the supply that is now assumed where none is stated. With a narrow one stated, it loses 0.9%.

**Costs.** An easy day has two legs where it had sixteen, so more than three or four threads no longer help it. The worst period of one weak network kept 85% of its convex part, where it had kept 87%.

## What failed

| idea | result |
| --- | --- |
| Trace a long stretch's poles together, or half as many of them | Each saves several percent of the steps. One area's summary then kept 62% of the savings in place of 65%, and 61% with both. The sets' area hides that |
| Cool a cold lane faster, or count less of a mend as lost | The first saves 4% of the steps. With either, a lane that jumps broke a voltage limit in a test |
| Start the careful pass only where the nearest hint's ceilings are loose | 7% more error on other generators' areas, and up to 38% |
| No careful pass, or one round of tangents | Up to 40% more error. Street grids have 2.3 times as much without the pass |
| Three times the gap for hasty lanes | One mesh lost 3.3% |
| A wider gap for inner witnesses, or 32 witnesses in all | Slices at low `energy_use` lose 0.5 to 1.6%, or 5 to 7% |
| Coarser chains in the tracer | No faster |

Contracting chains once for all three parts was not built. Nor was anything for memory, which has no large item: about 27 MB of an area's heap is in 50 tables.
