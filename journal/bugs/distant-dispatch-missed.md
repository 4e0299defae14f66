# distant-dispatch-missed

State: open. Rank 2.

- **Found by:** a developer (a model), comparing seeded days on PGLib's grids with `0e0760a`.
- **How it showed:** A schedule can have a violation that a dispatch at distant voltages lessens or avoids. Of 1,200 new days, each with a weak path behind a coupler, 4 had over 5% more violation than in `0e0760a`, and 36 had that much less. All 4 were `case39_epri` at under half load. Lawful days differ likewise: 21 cost over 0.2% more, and 20 that much less.
- **Cause:** The AC equations aren't convex. At light load, the cables' reactive power can be absorbed in several ways, and each is a local optimum with a true local proof. `0e0760a` has the same fault, on other days.
- **Fix:** [Further starts](coupler-out-overload.md) mended most such days. Five first barriers in place of one mended only one of those 4, so they were left out. No local method can rule the rest out. The violation that is published is true, and raises its alarm.
- **Cost:** None.
- **Test:** `crates/optimiser/tests/day/bypass.rs`, `with_no_such_period_a_distant_dispatch_is_missed`. It is an expected failure.
