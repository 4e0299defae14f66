# hopeless-reserve-still-costs-others

State: fixed. Rank 3.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** On a grid that is short of reserve all day, listing the generators' trips left 16 of 25 trips unsecured, where fewer
  would do.
- **Cause:** The many guards of hopeless trips, mostly those of flows, outweighed the one with which each plant keeps room for the losses after a branch's trip.
- **Fix:** A need under a tenth of the largest comes first once it lacks reserve: each plant near its limit gets a guard for it, at 25 times the weight. That holds in haste and on large grids.
  Raising only the need's own weight changed nothing. Under 500 buses, one more solve all but drops every guard of the trips that lack reserve, and stands if it secures more. The script leaves 8 unsecured.
- **Cost:** That solve, on a day that both lacks reserve and has another trip unsecured. With the fixes that came with this one, PGLib's `case179_goc` takes 2.5 times as long, and leaves 19 to 23 trips unsecured, not 29 to 31.
- **Test:** Its script, and `listing_hopeless_generators_costs_no_branch_its_reserve` in `crates/optimiser/tests/day/hopeless.rs`, which reads no clock. Of its 16 days, 10 failed before.
