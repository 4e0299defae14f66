# hurried-solve-keeps-violation

State: open. Rank 2.

- **Found by:** a developer (a model), while fixing [deep-surplus-misses-deadline](deep-surplus-misses-deadline.md), which brought it in.
- **How it showed:** Of 1,200 made-up days solved in the utmost haste from the first step, 11 had a violation where a calm solve has none. That breaks the promise that the violations are 0 unless a limit can't be met. It was not shown on a running scheduler, which hurries only after 30 s by default.
- **Cause:** The proof of a violation is local, as in [distant-dispatch-missed](distant-dispatch-missed.md). The further starts that find another optimum are left out in haste.
- **Fix:** None was tried. Refusing such a schedule would skip the cycle, so every area would hold and the violation would go unstated. Searching on until nearer the deadline would make it rarer, but leave no time for a refreeze, and any deadline can cut a search short. The violation that is published is true, and raises its alarm.
- **Cost:** None.
- **Test:** `a_hurried_solve_still_keeps_a_violation_that_a_calm_one_avoids`, in `crates/optimiser/tests/day/bypass.rs`, is expected to fail.
