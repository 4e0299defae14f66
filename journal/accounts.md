# Accounting for what areas deliver

## The problem

A model tester metered an area 3 MW off its setpoint for four cycles. No alarm rose, `explain` said "nothing but passes", and nothing said what anyone was owed.
We weighed the options below on paper, and built only the one that we chose. [A later design](meter-readings.md) replaced the running sum, and the cap on stated errors.

## Who makes a period's mean

| option | why, or why not |
| --- | --- |
| The area reports one mean a period | A restart, a lost disk or a takeover in mid-period leaves it part of the readings. It would need a new file, shipped to the standby, and one more write in each cycle |
| **The ledger sums the readings** | Each reading already passes through the log as a fallback. So there is no new write and no new state in the area, and areas of 0.3.0 are metered too |

A declaration carries only the newest row, so it now brings the rows since the last one too. An area keeps those in memory. They are lost only if it is cut off and then restarts, and a cut-off area is soon on fallback, which pays nothing.
The ledger holds one running sum for each area. That is why only the newest reading can be corrected.

A reading on a boundary belongs to the period that ends there, since revenue meters date a mean by its end. Weighting by time gives the same answer for those and for evenly spaced spot values.

## What a statement reads

A month of 380 areas names a million summaries of about 100 kB, and only they hold the plan. The replicas decode each one to check a schedule, so that check now also returns the first period's plan and tolerance.
The ledger files them with the setpoints and prices in one record a cycle. The registry joins that with the means and results, so both parties get a line from the same code.

An older log's entries must leave the records that they first did, or replicas' pages would differ. So the accounts open with the first entry of log version 6 that bears on them.

## The alarm

The stated errors are shares of gross load and generation, which the registry can't see: an area may exchange nothing while 20 MW flow inside it. A share of the exchange would raise false alarms at noon,
and a share of the installed power would hide 3 MW at night. So the area declares what its errors come to at the time. The registry caps that by the connection's limits, and uses the cap for an area that declares none.

## Payment

Paying for the setpoint unless the miss passes the allowance would pay for nothing wherever the allowance is larger than the move. So the metered move is paid, up to what was asked. An operator bears its own forecast error.
Figures are rounded before they are multiplied, so that a row can be checked from its own cells, and totals are sums of whole cents.

## What a model tester found

We had let a reading count only if it was the newest. But live readings resume before anyone has dug out a gap, so no gap could be filled. The ledger now keeps the missing periods of the last week.
The gateway also passed on only its newest reading, so an area that was down for a third of a period showed 2.33 MW for a true 1.96. It now keeps those that the area hasn't taken.
Its own script matched six drills' statements. From skipped cycles, 4,000 rows took 0.05 s and 1.4 million 5.2 s. No large statement of real cycles was timed.
