# Orders, and what the desk is told

## The problem

The desk's only override was `hold`. It could not see what flexibility was left, nor when a branch bound, nor why an area had moved.

## Orders

| option | verdict |
| --- | --- |
| Soft limits in each area's iterate | Every area would pay for them in every step. Their penalty would compete with the grid's, and enter the bound and the strict solve |
| Facets, with Clarabel to find the least miss | Not timed. I guessed 0.25 s an area, and one order for a whole fleet of 3,800 would then miss the deadline |
| **Facets, with the optimiser's own search for the least miss** | Chosen. No solve knows of orders, so the head start, the stopgaps and the bound keep them with no code of their own |

The search is that for the point nearest the plan, on the set with a column for each period's miss. The price of the misses takes the place of stored energy. Its cost is that an order comes before the grid's limits, and that which periods are missed is settled without the grid's prices.

These are 380 realistic areas, each with orders. Preparing their sets takes 2.6 CPU-s, and the solve with no orders 21 steps. Every setpoint was inside its summary, and no set had to stay whole.

| orders | CPU-s to apply | areas that miss | steps |
| --- | --- | --- | --- |
| A random most, for up to six hours | 2.4 | 9 | 23 |
| A random exact import | 2.9 | 12 | 22 |
| 0 MW all day | 6.9 | 225 | 29 |
| An export of 100 GW all day | 8.1 | 380 | 27 |

I expected exact orders to jam the solve, since they leave a set 0.8 kW thick. They don't. Sets that are pressed to their edge all day do slow it: 7 of 380 had loose bounds, and on 99 small areas the last row stopped at 98.8% proven after 41 steps.

## The report

| where to keep plans and room | verdict |
| --- | --- |
| Nowhere, since summaries and setpoints give them | A restarted scheduler, or a console, would fetch 600 MB for a national day |
| In each area's part | Areas of every release read that by position |
| **At the end of the grid's part** | Chosen. Earlier releases pass over it, it travels in slices already, and operators can't read it. They work their own areas' out with the same code |

A plan is kept as its distance from the setpoint, and room in steps of at most 1% of the largest, so most values take a byte. Finding the room takes 0.02 CPU-s for 380 areas.

**One figure for room misleads.** At the scheduled stored energy, an area with idle batteries has no room to import less: a001 of a generated fleet had 0 MW all day, where its stores could give 6 to 26. At full power it has room that may last for minutes. So there are both, and the manual says which allows for stored energy.

Shadow prices come from the settled iterate, with the areas held. I feared that they would jump where only an area relieves a line. In a case worked by hand they are within 0.4% of the true 30.
On 1,354 buses, 971 of the 973 loadings above 99.9% of a rating were listed. I take the other two to have had a negligible price, but didn't look.

`explain` finds each branch's share of a move by two AC power flows, when it is asked. Storing shares would have put a solve for each binding limit on the gate's path.
