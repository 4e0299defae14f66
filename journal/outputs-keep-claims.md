# Outputs keep what the summary claimed

The scheduler keeps room for a summary's `miss` and tolerance, and trades on its stores being level. 0.6.0 chose outputs by the area's own limits and prices alone.
Model testers showed [a miss of 26 times the claim](bugs/first-outputs-pass-miss.md), [a line at 103%](bugs/band-swing-overloads-grid.md) and [a trade that never came](bugs/live-area-puts-off-its-trade.md).

## Where the claim is kept

Whoever follows a schedule has the evidence, and not the summary. The claim could have joined the orders in the station's journal, but a verification starts from the stored proof, which lacks the summary too.
So it follows the evidence's other fields. Readers of version 7 stop before it, and it needs no new version.

## The swing

| option | result |
| --- | --- |
| Add each fixed dispatch's swing to `miss` | Not built. It would cover plants that ignore the ends' columns, but the grid would keep 0.8 Mvar of room for the tester's area, whose battery can undo that |
| Give every area the blend's ends | They move every device, and don't hold the exchange: one swung by 21 kVA on a weak line |
| Tilt the cheapest outputs where swing and drift together pass the claim | Chosen. The middle stays on plan, and a small swing fits in what `miss` has to spare |

A test that plays a day in closed loop, and the older tests, then showed what the tilt alone left.

| tried | what happened |
| --- | --- |
| At the set's edge, a line through the middle's blend, as steep as that between the ends' blends | The claim was still passed by 18 to 25 kVA. The line between the ends' blends themselves, aimed until its middle makes the setpoint, leaves under 1.1 |
| Any excess at all calls for another search | A store then followed the voltage where Q could do it. We first blamed the tilt's being shared by all devices, and let those nearest to the interface go first, which changed nothing there. An exchange that is held with no proof now has 1 kVA of slack. Under a summary that passed the claim, so there it is a twentieth |

No straight line undoes a knee within the band. The summary adds a quarter of the band's width, times the change in slope that the voltage can reach, to its `miss`.

If nothing keeps the claim, the nearest outputs are scheduled all the same. A failure would leave the area to hold its exchange, with the same swing.

## Levelling

These are the MWh that the tester's area gave in its dear hours, of 30.9 that were foreseen, in one run each.

| first period's stores | MWh |
| --- | --- |
| Priced from their plans, as in 0.6.0 | 11.0 |
| Steered into the corridor from which the blends can finish the day | 20.9. It binds only the stores that would run out |
| Also priced from their blends, on days that move 25% of their energy | 24.2. The last hour of the trade no longer counted as one |
| The same from 5% | 27.8 |
| The blends of 0.5.0 | 29.1 |
