# Leads on networks and the gateway

A model settled these. "Read" means from the code, with no new run. The four that are "Left" are choices, made by reading, and each row gives the reason.

| lead | verdict |
| --- | --- |
| A named source is dialled in the clear | [Fixed](bugs/named-source-dialled-in-clear.md) |
| `import` misdates a `time` column | [Fixed](bugs/import-misdates-time-column.md) |
| Imported twins at one bus trade ids | [Fixed](device-ids.md), where their profiles have names of their own |
| The address `4.000` | [Fixed](bugs/thousands-address-read-as-small.md) |
| No summer bit, and an answer's invalid tag | [Fixed](bugs/autumn-hour-stops-meter.md) |
| A moved gateway's deleted row | [Fixed](bugs/moved-gateway-keeps-dropped-point.md) |
| One waived fault hides others | [Fixed](bugs/spare-column-brings-back-old-model.md) for faults of different rules |
| An outage takes rising loads past a tenth of a step | [Fixed](bugs/outage-bares-rising-load.md) |
| `--draft` invents addresses beside live ones | Fixed earlier: they start at 1000001. Read |
| A removed point's row stays, `cycle` isn't sent again, an unchanged list isn't delivered, no valid model refuses the meter, a charge out of range raises no flag | Fixed earlier, [with the points](gateway-points.md). Read |
| A broadcast 103 is confirmed once | Harmless: it sets no clock |
| One dead station never makes a source fail over | Left. Its points raise `bad_input`. An RTU that is dead behind both servers would drop all other stations' link every few minutes |
| A unit's row goes, and one without its limit comes to that bus | Left. An export that loses the limit gives the same file. Add the unit in one delivery, and drop the other in the next |
| A substation's step is widened at its rating | Left, as the manual says: a set may load it that far. The refusal gives the band |
| `state` is lost before an upgrade's first start, with newly refused files | Left. Nothing then tells them from a new delivery, so they are refused by name |
| An outage list waits for a refused case in the folder | Not shown. Beside a cut, unrated, renumbered or reordered case, it was in force within 0.3 s, by file and by `PUT`, and the schedule kept it |

## Left by the testers of 0.4.0

All but the open one were only read.

| lead | verdict |
| --- | --- |
| An area whose responses swing by over 1%, with no free Q, gets no set | No misreading. The refusal is true, and gives the swing |
| pandapower applies `const_` shares to a bus's whole injection | Left. Each load keeps its own, as [the manual](../docs/networks.md) says |
| A scheduler's `meter.csv` with no reading in the period before | [Harmless](leads-deliveries.md) |
| That file takes −300 MW, or two readings with one time | Fixed: both are refused |
| A profile in percent, or a pump's negative floor | Fixed: [the first](bugs/scheduler-takes-percent-for-share.md), and [the second](bugs/pump-floor-counts-as-zero.md) |
| A curve in percent, kW or kV | Fixed: the reader names the unit |
| A new case loses its angle limits | [Fixed](bugs/emergency-ratings-lifted-unnoticed.md) |
| The converter moves a reactor, or drops iron losses, a branch or a ratio | No longer silent: it writes nothing if an element is missing, or a flow is over 0.1 MVA from the source's |
| `regulated_substation = false` holds the taps of a feeder still | [Fixed](bugs/fixed-substation-stills-feeder-taps.md) |
| Like units trade prices in `costs.csv` | Fixed: its rows go by the ids in the source |
