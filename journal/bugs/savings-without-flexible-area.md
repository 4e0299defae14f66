# savings-without-flexible-area

State: fixed. Rank 3.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** PGLib's `case30_as` in a surplus, with every area on fallback, claimed savings of 143,852. `0e0760a` gives 0.
- **Cause:** `cost_on_plan` came from each period's first solve, and the search then found a better dispatch for the same exchanges. At raised penalties a small gain is much money.
- **Fix:** With no flexible area, the schedule is the plan, so the two costs are one. The first solve also [converges better](outage-day-gets-no-schedule.md). With flexible areas, `cost_on_plan` is still that of a local optimum.
- **Cost:** None.
- **Test:** `crates/optimiser/tests/day/bypass.rs`, `with_every_area_on_fallback_there_is_a_schedule_and_no_savings`, which failed without the fix.
