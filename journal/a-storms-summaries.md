# The work around a storm's summaries

## The problem

An ordinary cold summary has [a flat profile](flat-profile.md). But a live storm also pays for coarse summaries, and for an outer bound that no scheduler reads.
On public networks, the 15% of areas with Q(U) took 160 of 271 CPU-s.

Times are CPU time on four cores of a very busy Zen 5, where equal work differed by up to a fifth. So gains are also given as shares of a profile.
The samples are 14 areas with Q(U) and 40 without from `public_fleet.py --seed 8317`, and 32 from `generate --seed 9157`.

| a full summary, old and new in turn | before, s | after, s | the sets |
| --- | --- | --- | --- |
| With Q(U) | 33.6, 32.2 | 21.7, 22.0 | The same bits |
| Public, without | 10.5, 10.9 | 9.9, 10.8. The profile says 8% less | The same bits |
| Generated | 39.7 | 35.6. The profile says 2% less | The same bits |

## Areas with Q(U)

**Any change to a choice moves single areas by whole percents,** either way, since each period starts from the last. So only changes that keep every bit could stay within 0.5% in each area.

| change | its own gain, of the old time | |
| --- | --- | --- |
| `band_bend` solves both of its flows at once, to 5e-6 in place of 1e-10, and curves are followed in lanes | 11% | It had been 12%, and in no earlier profile. `miss` in Q rose by 0.1% in sum, and by up to 4% in a period, since the reach is widened by the flow's error |
| Two witnesses go through each round together, with the usual signs as a case of their own. Pulls are eased under the lines at hand, and a large slice shares its points with spare lanes | 10% together | We didn't time these apart. By counts, the lines were 18% of the guides' flows, and spare lanes a quarter of the patches' rounds |
| The hasty outer bound | 6% | Below |
| A coarse summary leaves its `band_bend` to the full one | 2% of a live storm, by the profile | |
| Curves in lanes where each lane has its own period | Not timed. Those flows were an eighth of the thread that sets up a calm cycle | |

| [tried, and not kept](alternatives/comparison-fewer-guides.patch) | result |
| --- | --- |
| Two witnesses by calling one row's code twice | Nothing. A third of the samples waited for a root or a quotient, so we expected 1.6 times. But a busy twin core fills those waits anyway, and half of the instructions only read the row. Sharing those was the gain |
| Three guides for a sector | Areas from 7% smaller to 3% larger |
| Three guides for a patch | Up to 1.2% smaller, and 3.2% with the stores' energy spread |
| Two rounds for a sector | Up to 1.5% smaller, and 13% with it spread |
| Merging buses that have no device | Not built. The lines are part of the format, so the guides' flows must still visit every bus. That leaves the rounds, now a third of the time, and we estimate half of that. It would move the sets as above |

## The tail

The dearest areas already start first, and ended first in our drills. But a walk judges its effort by the tracer's steps alone, so 7 of the 14 dearest have one stretch, which only two threads can share.
One took 3.7 s on four threads, for 5.3 CPU-s. Three stretches moved those seven's sets by −7% to +2%, so that stays. Sharing a proof's feeders between threads would keep the bits, for at most 1.6 times. It wasn't built.

A coarse summary is 28% of such an area's full one, and ran before it on the same thread. One that took over 0.5 s now runs beside it.

## The outer bound

| the careful pass runs | Q(U): mean error, % of the width | generated | areas over the console's 15%, of 14 and 32 |
| --- | --- | --- | --- |
| As in `summarize` | 12.18 | 4.11 | 9, 1 |
| While the gap is over 10% | 12.23 | 4.14 | 9, 1 |
| **And the ceilings cost over 4%** | 12.75 | 4.14 | 9, 1 |
| Never | 12.75 | 4.52 | 9, 2 |

The gap alone saved next to nothing with Q(U), where it is the set's own. On the other public areas the error went from 2.13 to 2.19, and the bound from 14% of the time to 6%.
What is left of the pass is 3% of the generated sample. We kept that, since without it another area raises the alarm.

Refining after the save would need a second version of each summary, or put the same work into the next cycle. So a running area never refines, and `summarize` is how one asks for the tight bound.
The first pass stays. Without its hints the error is 20 to 40%, as a coarse summary's is.

## Coarse summaries

They are 16% of a generated area's full summary, 28% with Q(U), and 35% on other public networks. **Most of that stays.**

If the gate may close at any moment, each area that goes without a coarse summary falls back at some gate that it would otherwise have made.

| option | verdict |
| --- | --- |
| None while the clock says that the gate is far, or because the last gates waited | That is [the old bug](bugs/early-gate-falls-back.md). It also saves time only where nobody waits |
| The registry announces a close, and holds it until areas have made theirs | The only way to save them all. But an early gate would then wait for seconds, and for its whole limit if an area is paused. `close` means now, and gate closure must not wait for stragglers. Not built |
| **None that can't come sooner than the full one** | Chosen |
| A cheaper one | Its profile is as flat: the proof 47%, packing 12%, a baseline of its own 13% and the outer bound 9% |

- **The area's own last cost.** In one of the 40 public areas, whose sets are thin, the full summary was the quicker. That one had a quarter of all the coarse time.
  Such an area's full summary now takes the coarse one's turn. It still gets a coarse one if it proves slower.
  **We first allowed it twice as long, and then 1.5 times.** In drills of 48 public areas those spared a half and a third of the coarse summaries. But the median first summary came 0.7 to 2.1 s and 0.5 to 0.8 s later than on 0.6.0.
  The machine was too busy to say how much of that was the rule's. An early gate might have found more on fallback, so neither stayed.
- **After the gate** no summary is saved, so no coarse one is made.
- **In a calm cycle** a reading that came while an area queued brought a coarse summary of the whole day, before the area had seen that only a few periods were open.

With the rule at 1.5, `stragglers.py --areas 32 --only heavy-tails` put one area on fallback at 5 s in all four runs, old and new. At 2 s it was 12 and 20 before, and 21 and 15 after.

## A whole drill

This is `cycles.py` on the first 48 public areas, once each, against `3848b717`. The new build spared 3 of 43 coarse summaries, and also had the cheaper idling of the same release.

| | areas' CPU s, before | after | the least area's sets | median `error_mva` |
| --- | --- | --- | --- | --- |
| First storm | 40.4 | 29.8 | 1.0000 | 1% more |
| Second storm | 52.3 | 36.5 | 1.0000 | 4% more |
| Calm | 5.1 | 3.7 | 0.9999 | 4% more |

## A calm cycle's summary

On public networks it is 27 to 32 ms an area, and a third of the areas' time in that cycle. After the plans' flows, no step has over a tenth of it.
The sharper `miss` is under 1% of a full summary's profile.
