# Room for more sun than forecast

## The problem

The solar error was one-sided, since an order to a plant is a cap. Fixed rooftops take no orders, and [25% more sun](bugs/sunnier-rooftops-overload.md) loaded a line to 119%.

## The options

| option | why not |
| --- | --- |
| Add the error to the bus's disc | No proof changes, but the error then counts in Q too. It would take room at every voltage by \|z\| in place of r, and at the limits on Q |
| Raise the forecast by the error, and double the shortfall | The exchange must be met on the forecast itself |
| **A segment from a surplus to a shortfall** | Chosen. Both provers already carried a segment, so only its centre moves. A rating's relief counts from its other end |

We judged the first two on paper only.

Two more cases are of this kind. A plant whose forecast is below its least output can't be capped at the forecast. And a fixed plant at a constant power factor misses in Q as it does in P, which
had been left out for shortfalls too. That Q joins the disc, which overstates it in P by as much.

A stored day has one new column, which is set only if some period has a surplus. So other days keep their bytes and digests, and their areas keep their summaries at the upgrade.
The evidence's version stays 7.

The drill's replay needed no change. It solves each period on the forecast that was delivered, and allows the exchange nothing for fixed generation either way.

## What it costs

These are four generated areas, with a share of their solar plants made fixed and a load error of 5%. Each figure is the area at full `energy_use`, as a share of 0.5.0's: the day's mean, and then the worst period.

| fixed, solar error | `tiny` | `rural` | `urban` | `meshed` |
| --- | --- | --- | --- | --- |
| a quarter, 10% | 0.999, 0.99 | 0.999, 0.99 | 1.000, 0.99 | 0.998, 0.99 |
| half, 10% | 0.995, 0.98 | 0.997, 0.99 | 1.000, 1.00 | 1.000, 0.99 |
| a quarter, 30% | 1.005, 0.15 before the mend below | 0.997, 0.99 | 0.999, 0.99 | 0.998, 0.98 |

Time was not measured.

## What went wrong

- Four tests had fixed plants that nearly filled a rating on the forecast, and were now rightly refused. Their worst cases now have the surplus, with the same room to spare.
- Three periods of `tiny` kept 0.15, which we first took for the real cost. The referee found a true region nine times as large. The tracer scales its reserves by what the last proof needed, up to threefold, and
  that left noon no dispatch at all. Tracing again from cold lanes changed nothing. A calibration is now dropped when most of a batch finds no dispatch, and those periods keep as much as in 0.5.0. None of the other eleven areas changed.
- Two areas with steep Q(P) curves were now wrongly refused. We suspected the verifier's bounds, but it was never asked: [an appeal gave up too soon](bugs/steep-curve-refused-under-error.md).
