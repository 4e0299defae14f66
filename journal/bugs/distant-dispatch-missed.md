# distant-dispatch-missed

State: fixed. Rank 2.

- **Found by:** a developer (a model), comparing seeded days on PGLib's grids with `0e0760a`.
- **How it showed:** A schedule can have a violation that a dispatch at distant voltages lessens or avoids. Of 1,200 new days, each with a weak path behind a coupler, 4 had over 5% more violation than in `0e0760a`, and 36 had that much less. All 4 were `case39_epri` at under half load. Lawful days differ likewise: 21 cost over 0.2% more, and 20 that much less.
- **Cause:** The AC equations aren't convex. At light load, the cables' reactive power can be absorbed in several ways, and each is a local optimum with a true local proof. `0e0760a` has the same fault, on other days.
- **Fix:** Before a violation is published, 32 starts solve its periods at random prices, and then at the true ones (`distant.rs`). Of 8,000 periods on made-up and PGLib grids, 34 had a violation that some start avoided, and 1 still has. Those with over 5% more than the least found fell from 281 to 61. Other first barriers, loads or outputs mended far fewer. In that trial 30 periods had less penalty but larger published figures, so such a schedule is now refused. So is one whose worst violation is larger, as on 2 of 1,200 made-up days. Of those days, 46 now have over 5% less violation and none has over 1% more. A scheduler now also keeps its best ends, and draws other starts in each cycle. No local method can rule the rest out. The violation that is published is true, and raises its alarm.
- **Cost:** On a day with a violation, 64 more solves of one period, and one of the day if they find a lead, up to three times. A solve in haste leaves them out.
- **Test:** `crates/optimiser/tests/day/bypass.rs`: `with_no_such_period_a_distant_dispatch_is_found` was the expected failure. It has taken in the next one too, seed 1154, which the new damping happens to solve. `the_search_afar_raises_no_worst_violation` has one of the 2 days.
- **Reopened:** That left 32 MVA of overload on eight joined copies of a mesh that it solves alone. [Local starts](../least-violation.md#one-region-at-a-time) now mend one region at a time,
  for at least 128 more solves of one period. We know of no day that they miss, but no local method can rule one out. The tests are the script, and `each_region_gets_its_own_distant_dispatch`.
