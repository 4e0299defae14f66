# Leads on networks and the gateway

A model settled these. "Read" means from the code, with no new run.

| lead | verdict |
| --- | --- |
| A named source is dialled in the clear | [Fixed](bugs/named-source-dialled-in-clear.md) |
| `import` misdates a `time` column | [Fixed](bugs/import-misdates-time-column.md) |
| Imported twins at one bus trade ids | [Fixed](device-ids.md), where their profiles have names of their own |
| The address `4.000` | [Fixed](bugs/thousands-address-read-as-small.md) |
| No summer bit, and an answer's invalid tag | [Fixed](bugs/autumn-hour-stops-meter.md) |
| A moved gateway's deleted row | [Fixed](bugs/moved-gateway-keeps-dropped-point.md) |
| One waived fault hides others | [Fixed](bugs/spare-column-brings-back-old-model.md) for faults of different rules |
| An outage takes rising loads past a tenth of a step | [Open](bugs/outage-bares-rising-load.md) |
| `--draft` invents addresses beside live ones | Fixed earlier: they start at 1000001. Read |
| A removed point's row stays, `cycle` isn't sent again, an unchanged list isn't delivered, no valid model refuses the meter, a charge out of range raises no flag | Fixed earlier, [with the points](gateway-points.md). Read |
| A broadcast 103 is confirmed once | Harmless: it sets no clock |
| One dead station never makes a source fail over | Left. Its points raise `bad_input`. An RTU that is dead behind both servers would drop all other stations' link every few minutes |
| A unit's row goes, and one without its limit comes to that bus | Left. An export that loses the limit gives the same file. Add the unit in one delivery, and drop the other in the next |
| A substation's step is widened at its rating | Left, as the manual says: a set may load it that far. The refusal gives the band |
| `state` is lost before an upgrade's first start, with newly refused files | Left. Nothing then tells them from a new delivery, so they are refused by name |
