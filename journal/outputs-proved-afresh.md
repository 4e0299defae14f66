# Outputs are proved afresh where the summary's proof has lapsed

## The problem

Three bugs had one cause. Power flows at a few corners stood in for a proof: [at three voltages](bugs/curve-peak-passes-unseen.md),
[at two states of the capacitors](bugs/dispatch-misses-mixed-capacitors.md), and [with no forecast error](bugs/mended-outputs-lack-room.md). Outputs passed at 106 to 110%.

## The choice

The dispatcher compares each period with the day that the evidence holds.

| what has changed | what its outputs need, besides their power flows |
| --- | --- |
| Nothing, or only the stores' energy, and the outputs are still a blend to within 1 kVA | Nothing |
| The forecast, within the stated errors, and the outputs are still a blend | A proof for every state of the capacitors and regulators |
| Anything else | In a running area, a proof with the stated errors too, less what each bus's forecast has used of them |

An area proves its first period with the errors, across the band, whatever has changed. Where a proof fails, mending tries again with the
estimated room at each limit, and with six other multiples of that.

## Stepping back

If a period can't be mended, it is mended again as if its stores held whatever suits it. Those outputs are its wish. The period before is then
done again, and must leave the stores within what the wish needs. If it can't, it makes a wish of its own, and so on back to the first.
We first took any such outputs as the wish, and they asked for more than could be charged. It is now halved down to about the least.
Every period still passes the same judges, and the running period keeps its room across the band.

One linear program over the whole day would see more, but needs a power flow for each move in each of 96 periods at every step. It was not built.

## What lost

- **More corners.** There are 2ⁿ, and a current can peak between them.
- **The whole error again after any change.** Schedules lie on the edge of a set, so a forecast that moved by a tenth of its stated error
  in any of 95 later periods would fail the cycle. That was judged by reasoning, and not built.
- **One verdict for the whole period.** A change of 1 kW then [waived all room](bugs/tiny-revision-waives-room.md), and one lamp [brought all of it back](bugs/small-load-fails-foreseen-change.md).
  The first try at keeping it by bus forgot the sun's part, which the judge worked out anew. `mended_outputs_need_no_room_for_sun_that_is_lost_already` shows that.
- **One proof over the whole band.** A first attempt did that, and failed its own test. A curve's gap grows with the band, and a line at 94% was refused.
  The judge now halves the band, up to six times, where that proof fails.
