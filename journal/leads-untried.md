# Leads that nobody has settled

Testers and developers, all models, left these. None has been shown to break a promise on the real programs, and none has a test.

| part | lead | from |
| --- | --- | --- |
| Drills | The replay may blame right outputs, if a plant is a few W under its available sun (`flat_out_mw`) | Seen once |
| Sets | Sunny low-voltage grids can lose two fifths of their outline to pulls, though power flows find room at every witness | Seen |
| | `referee rolling` is negative on two weak networks | Seen |
| | Areas with one large battery state several times the usual `error_mva` in their first period | Seen |
| Replicas | With 3,800 areas, both schedulers usually publish, and [may swap roles](national-exchange.md#left) meanwhile | Seen |
| Gateway | A wiped area forgets its master if the registry was restored from before that | Reading |
| Restores | An area that lost its machine too doesn't hold for its points. | Reading |
| Deliveries | With wrong clocks and `trial = true`, a load left two ties disputed | Seen once |
| Area | Verifying a large mesh after a wholly new forecast proves up to 95 periods, and is untimed | Reading |
| | An area withdrew a fresh summary 20 ms after the gate, with no new input, and fell back. Its timeline says that its input changed, just as it finished mending the last schedule's outputs. That probably moved its stores' projected charge | Seen once |
| Optimiser | On `case60_c` with ramps, Ipopt secured three trips that an `optimal` period left | Seen once. Over four periods with ramps of 3% it didn't recur: two trips were left, and solving each period alone within its neighbours' ramps left the same number. Ipopt wasn't run |
