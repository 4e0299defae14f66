# outage-day-gets-no-schedule

State: fixed. Rank 1.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** PGLib's `case60_c`, with one more bus behind a coupler and a weak line, got no schedule. `0e0760a` publishes one, with an alarm.
- **Cause:** A period's own solve took every step unchecked. A violation's penalty bends the problem so much that those steps threw the iterate about. After 40 of them it was damped, and stopped wherever it was: neighbouring loads ended at 7 and at 22 MVA of overload. Such an end proves nothing. `0e0760a` hid that by asking for half a proof, from any solve.
- **Fix:** A period that ends unsolved goes on by checked steps (`network/descent.rs`). The first guess, that `least_violating` asked too much, was wrong, and its rule stands. Three further solves at other penalties had not helped. Checked steps from a new start alone gave a schedule, but with nearly twice the release's violations, so they first go on from where the bold ones ended.
- **Cost:** More steps for a period that bold ones leave unsolved. None for others.
- **Test:** `crates/optimiser/tests/day/bypass.rs`, `a_day_that_bold_steps_cannot_solve_gets_a_schedule`. Its seven made-up grids all failed without the checked steps.
