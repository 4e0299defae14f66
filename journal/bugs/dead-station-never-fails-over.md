# dead-station-never-fails-over

State: fixed. Rank 1.

- **Found by:** reading, and a model tester showed it on `3027a093`.
- **How it showed:** A source's first server lost one station. After 20 interrogations the gateway had not asked the second, which had a trip: 125%.
- **Cause:** A server was left only if it gave no good value at all.
- **Fix:** After two rounds in which a station, or a point that once was good, has no good value, a second link asks another address. Its values count only for the points that the first link lacks. See [latest-good-state](../latest-good-state.md).
- **What remains:** A point that had never been good opened no second link: [gateway-restart-ends-second-link](gateway-restart-ends-second-link.md). A server that allows only one started link showed [spare-link-hides-trip](spare-link-hides-trip.md).
- **Cost:** A second connection while anything is lacking. If both addresses are one server that allows one started link, the first link is dropped every third round for that time.
- **Test:** `tests/bugs/gateway/dead-station-never-fails-over.py`, which fails on 0.6.0, and `a_spare_link_gives_only_the_points_that_the_main_one_lacks`.
