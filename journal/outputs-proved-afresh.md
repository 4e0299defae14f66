# Outputs are proved afresh where the summary's proof has lapsed

## The problem

Three bugs had one cause. Power flows at a few corners stood in for a proof: [at three voltages](bugs/curve-peak-passes-unseen.md),
[at two states of the capacitors](bugs/dispatch-misses-mixed-capacitors.md), and [with no forecast error](bugs/mended-outputs-lack-room.md). Outputs passed at 106 to 110%.

## The choice

The dispatcher compares each period with the day that the evidence holds.

| what has changed | what its outputs need, besides their power flows |
| --- | --- |
| Nothing, or only the stores' energy, and the outputs are still a blend to within 1 kVA | Nothing |
| The forecast, within the stated errors | A proof for every state of the capacitors and regulators |
| Anything else | In a running area, a proof with the stated errors too |

An area proves its first period with the errors, across the band, whatever has changed. Where a proof fails, mending tries again with the
estimated room at each limit, and with 0.85, 0.7 and 2 times that.

## What lost

- **More corners.** There are 2ⁿ, and a current can peak between them.
- **The whole error again after any change.** Schedules lie on the edge of a set, so a forecast that moved by a tenth of its stated error
  in any of 95 later periods would fail the cycle. That was judged by reasoning, and not built.
- **One proof over the whole band.** A first attempt did that, and failed its own test. A curve's gap grows with the band, and a line at 94% was refused.
  The judge now halves the band, up to six times, where that proof fails.
