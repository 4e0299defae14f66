# Leads about schedules

Testers and developers, all models, left these.

| lead | verdict |
| --- | --- |
| `study --save` takes an area's present limits | [A bug](bugs/study-takes-later-limits.md), fixed |
| At negative prices, `cost_lower_bound` says nothing | Harmless. It is true, and the manual says that it is loose there |
| A search after publishing can't be cancelled | On a large grid, each further start now looks at every step. The first dispatch of each period still runs to its end |
| The stopgap takes cores and memory from the first solve | It does, and [now by design](stopgap.md#a-rough-one-first). On 9,241 buses and three cores the peak fell from 3.9 to 3.0 GB. Not measured on 32 cores |
| A reading is ignored after an outage | [A bug](bugs/returned-unit-ignores-its-meter.md), fixed |
| A store that was out is told to pump | [A bug](bugs/returned-store-told-to-pump.md), fixed |
| A flexible area on a dead bus has the day solved twice | It did. It now goes on fallback before the first solve |
| After a skipped cycle, ramps start from the older schedule | As the manual says. Only `meter.csv` can tell what the plants did instead |
| `case118_ieee` loses more trips in each cycle | Not seen again. Four cycles with every branch listed, and no ramps, each left 9 |
| A fresh conversion renumbers the buses of `interfaces.csv` | [A bug](bugs/renumbering-moves-areas.md), fixed |
| All pairs of branches miss the deadline | By reading, the stopgap covers it, since its work doesn't depend on the list |
| Abandoned solves pile up | By reading, a cancelled solve ends with the periods that it has begun, or at worst with its plans |
| A delivery dated in 2099 outranks later ones | Part of [another bug](bugs/last-date-crashes-both-schedulers.md), fixed |
| A refreeze drops the alarm of a schedule that lacks a late delivery | [A bug](bugs/refreeze-drops-late-alarm.md), fixed |
| On a read-only disk, `GET /outputs` serves an old schedule | [A bug](bugs/stuck-outputs-still-served.md), fixed |
| A dead bus's unserved load adds nothing to `penalty` | Meant: no dispatch changes it. It is in `unserved_mw`, with an alarm. The manual now says so |
| Thirteen equal lines take 33 s to schedule | Slow, but true. A whole drill took 41 s on busy cores, and ended `stopped`, with its overload. A second power flow bore out all 156 verdicts that were sampled. A shorter deadline was not tried |
| `case179_goc` is said to have no power flow after a trip that has one | [A bug](bugs/trip-gets-false-power-flow.md), fixed for two trips of three |
| `case60_c` with ramps makes a false claim of security | Not seen, in 1,056 sampled verdicts with ramps of 3%. Whether its two unsecured trips could be secured is [unsettled](leads-untried.md) |
| With 5% of spare capacity, trips lack reserve that was there | True. For 24 plants on two buses with 3, 5, 7 and 10% to spare, the schedule left 12, 7, 7 and 3 trips without reserve, where an integer programme left 11, 7, 5 and 3. Which trips to give up is a combinatorial choice, and the penalties make it greedily. Each one that is left is named, with an alarm. Not fixed |
| The topologies take memory for each contingency, island and set of outages | Harmless, by arithmetic. Each entry has about 100 to 160 bytes. With 4,582 contingencies and other outages in each of 96 periods, that is 44 to 70 MB for each island |
