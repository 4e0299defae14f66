# coupler-out-overload

State: fixed. Rank 2.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** PGLib's `case39_epri` at half load, with a coupler out, was published with 4.11 MVA of overload. `0e0760a` has 0.09. It now has none.
- **Cause:** Those overloads were local optima, which a local proof can't tell from the least. Which one a period reached depended on where its bold steps jammed and started again, so both programs' figures were luck.
- **Fix:** In a stricter solve, a period with a violation also follows the barrier down from a high one, by [checked steps](outage-day-gets-no-schedule.md), and starts from a like period that did better. The cheapest end stands. Making the new start at every proof tripled the time of a surplus on 1,354 buses, so it is made once a solve, and not once time is up. It is [still a local method](distant-dispatch-missed.md).
- **Cost:** Each period that keeps a violation is solved up to three times in each stricter solve.
- **Test:** `crates/optimiser/tests/day/bypass.rs`, `a_violation_that_is_only_a_local_optimum_is_not_published`. Its six made-up grids had 2 to 75 MVA of overload, or 132 MVA unserved, without the checked steps. The four of `a_period_that_keeps_its_limits_shows_the_others_how` had 13 to 31 MVA without the start from a like period.
