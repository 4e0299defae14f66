# Leads that nobody has settled

Testers and developers, all models, left these. None has been shown to break a promise on the real programs, and none has a test.

| part | lead | from |
| --- | --- | --- |
| | The replay may blame right outputs, if a plant is a few W under its available sun (`flat_out_mw`) | Seen once |
| Sets | Sunny low-voltage grids can lose two fifths of their outline to pulls, though power flows find room at every witness | Seen |
| | `referee rolling` is negative on two weak networks | Seen |
| | Areas with one large battery state several times the usual `error_mva` in their first period | Seen |
| Replicas | With 3,800 areas, both schedulers usually publish, and [may swap roles](national-exchange.md#left) meanwhile | Seen |
| Payments | A statement after a whole fleet's backfill is untimed, and so is `explain` over its events | Reading |
| | Corrections at different copies may be misordered if most replicas' clocks step back, or a machine on a wrong clock reboots before it learns the time | Reading |
| Certificates | `revoke --keep` misses an unrecorded certificate that is dated over a day ahead. A sale's revocation goes by date alone | Reading |
| Networks | [Four more](leads-networks.md) are unfixed | Reading |
| | While a refused case lies in the folder, an ordinary outage list may wait for it | Reading |
| Scheduler | Thirteen equal lines take 36 s to schedule. With 5% of spare capacity, 12 trips lacked reserve that may have been there | Seen |
| Area | Verifying a large mesh after a wholly new forecast proves up to 95 periods, and is untimed | Reading |
| Optimiser | On `case179_goc`, a trip that overloads a branch was said to leave no power flow, though a damped Newton's method finds one. On `case60_c` with ramps, Ipopt secured three trips that an `optimal` period left | Seen once each |
| | The topologies take memory for each contingency, island and distinct set of outages | Reading |
