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

## The realistic mix

Those areas, now the kind `plain`, all kept 98% while other ordinary networks kept a quarter. So there are
eight more kinds, each a row of figures on one layout, apart from the farms and the street meshes. A fleet
has each kind's exact share. Drawn freely, 380 areas would have 4 to 12 meshes, and those set the cycle time.

Bold battery plans are left out of the two extremes, since sizing the network for them would stop it
from binding. The safe dispatch then has batteries idle.

This is the first release's set over its outer bound, in the worst period with ample energy, on three
areas of 900 buses. The column beside it is its coverage of the hand-built network that the kind imitates.

| kind | generated | imitated |
| --- | --- | --- |
| `weak-feeders` | 0.24, 0.26, 0.71 | 0.24 |
| `city-mesh` | 0.11, 0.60, 0.81 | 0.38 |
| `long-lv` | 0.73, 0.77, 0.87 | 0.80 |
| `wide-band` | 0.92, 0.93, 0.93 | 0.57 |

- The first weak feeders and meshes looked right in `validate`, but kept 0.82 and 0.70 at 1,500 buses. Larger
  plants and longer streets, drawn for each area, gave the range above.
- **`wide-band` is still too mild.** A lower ceiling changed nothing. Longer overhead lines gave 0.90, and areas that
  no shrinking of their customers could make feasible.
- Small cities failed at first: long cables charged a tiny substation past its limits. Tie sections, which
  can't shrink, also stand on a city's busbar, so that their load isn't driven through the streets.
