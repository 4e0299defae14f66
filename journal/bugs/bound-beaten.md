# bound-beaten

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** At negative bids, a schedule 0.049 pu away cost less than the lower bound.
- **Cause:** The bound had no term for the curvature of losses, which pay at negative prices.
- **Fix:** Where a period's losses pay on the whole, it gives up the most that each branch's losses could earn within its reach. Doing so for every branch at a negative price left 66 of 144 PGLib cases unproven, so a pocket of such prices has no such term. The rest of the AC equations is still linearised, as the manual says.
- **Cost:** At negative prices the bound is far looser (-4,413 for -3,334), so such a solve ends `Stopped` and warns.
- **Test:** `tests/bugs/schedules/bound-beaten.py`, which shows the bug on `0e0760a`. `at_negative_prices_no_schedule_nearby_beats_the_bound` in `crates/optimiser/tests/day/stress.rs` passes without the fix too.
