# Leads that nobody has settled

Testers and developers, all models, left these. None has been shown to break a promise on the real programs, and none has a test.

| part | lead | from |
| --- | --- | --- |
| Drills | The replay may blame right outputs, if a plant is a few W under its available sun (`flat_out_mw`) | Seen once |
| Sets | Sunny low-voltage grids can lose two fifths of their outline to pulls, though power flows find room at every witness | Seen |
| | `referee rolling` is negative on two weak networks | Seen |
| | Areas with one large battery state several times the usual `error_mva` in their first period | Seen |
| Replicas | With 3,800 areas, both schedulers usually publish, and [may swap roles](national-exchange.md#left) meanwhile | Seen |
| Area | Verifying a large mesh after a wholly new forecast proves up to 95 periods, and is untimed | Reading |
| Optimiser | On `case60_c` with ramps, Ipopt secured three trips that an `optimal` period left | Seen once. Over four periods with ramps of 3% it didn't recur: two trips were left, and solving each period alone within its neighbours' ramps left the same number. Ipopt wasn't run |
| Pool | On hosts that lost 40% of their time, bulk deliveries got 503 for live areas | Seen in one national run |
| | Three messages mislead: "a proof was lost" though both archives have it, "began with another" at a replaced copy, and `pool move` naming an unrelated warning as its obstacle | Seen |
| | Renewal of a certificate after both copies have moved, and a registry that is restored under a pool | Not tried |
| Fetching | If both schedulers' links fall to 3 Mbit/s with 35 MB on their way, small areas can still fall back at that gate. [At 10 Mbit/s none does](bugs/link-thins-after-fast-fetch.md) | Seen in one run of two |
| Replicas | One replica with about one core and 10,000 clients never published its schedule, and [passed its bound on memory](registry-in-a-calm-cycle.md#ten-thousand-clients). The gate's work has no priority over small calls | Seen once |
| Sets | Two small random areas with curves were refused though the referee found them feasible, and a third's refusal took 15 s | Seen |
| Outputs | `devices.csv` lacks the mark `unscheduled` on rows that have it in `now.csv` | Seen |
| Redispatch | A plant with a `price_up` of −20 and a `price_down` of 20 left the solve `stopped`, 5% above its bound | Seen once |
