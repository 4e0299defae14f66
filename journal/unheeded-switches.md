# A feeder that never hears of a switch

A dead area's output files stand. If its section passes to the neighbour, a battery there may go on obeying them, and the neighbour books it as idle:
[late-switch-hides-neighbours-orders](bugs/late-switch-hides-neighbours-orders.md).

| option | outcome |
| --- | --- |
| Doubt the store after every switch, until the open cycle starts | Not built. It withdraws safe outputs in plain use |
| Doubt it unless the old feeder has reported the switch | Not built. One neighbour's report is enough, so plain use would still pay |
| A command by which each area acknowledges a switch | Not built. It is exact, but needs a new log entry, and older areas would never send it |
| **Derive it from what the ledger has** | Chosen. A summary or a report shows that the old feeder has heard, and its last result bounds its rows |

A summary takes a while, so the old feeder may have heard sooner than it shows. That costs something only while the new feeder has no row for the store.
Waking the new feeder's watch would have changed the revisions that old log entries make, so it polls instead.

A store that has rows from both areas must obey its feeder's. Nothing that the feeder books can be right otherwise.
