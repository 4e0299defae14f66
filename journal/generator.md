# The synthetic areas

## The problem

On stiff networks every method looks perfect, so limits have to bind. Yet a drill needs every area to
have a feasible day under any forecast, tie state and state of charge.

## The choice

Size the network as a planner would, for peak demand alone, and then add solar, wind, batteries and
chargers. One dispatch is then always safe: plants off, and stores on plan. It needs no
stored energy, so it survives whatever earlier cycles did to the stores.

Every forecast lies between two extremes, full demand and none. The generator runs the AC power flow at
both, in every tie state, and shrinks the customers in steps of 4% until 0.004 pu and 4% of
current are to spare. Checking each weather file in its place would tie the network to the drill's length.

The price is that no generated area needs stored energy to stay within its limits. That case is left to the summariser's tests.

## How hard they are

Periods of 96 in which a limit breaks with every device at one end of its active range and no reactive
power, as the median of 24 areas from 30 to 30,000 buses:

| version | import, current | import, voltage | export, current | export, voltage |
| --- | --- | --- | --- | --- |
| first | 96 | 0 | about 40 | 0 |
| larger batteries | 96 | about 10 | about 85 | 0 |
| longer feeders, less headroom, street transformers tapped up | 96 | 96 | about 90 | about 90 |

The first version looked plausible but hardly ever reached a voltage limit, which only this count showed.
A test now requires all four to bind in most periods. Some single areas still reach an upper voltage limit in only a few.

Planned battery cycles first overran the smallest stores within a day, so that the plan in the files
differed from the clipped one. They are now 40% smaller.

380 areas take about 9 CPU seconds and 128 MB.
