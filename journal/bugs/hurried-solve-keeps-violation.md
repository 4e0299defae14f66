# hurried-solve-keeps-violation

State: open. Rank 2.

- **Found by:** a developer (a model), while fixing [deep-surplus-misses-deadline](deep-surplus-misses-deadline.md), which brought it in.
- **How it showed:** Of 1,200 made-up days solved in the utmost haste from the first step, 11 had a violation where a calm solve has none. That breaks the promise that the violations are 0 unless a limit can't be met. It was not shown on a running scheduler, which hurries only after 30 s by default.
- **Cause:** The proof of a violation is local, as in [distant-dispatch-missed](distant-dispatch-missed.md). The further starts that find another optimum are left out in haste.
- **Fix:** The search goes on after publishing, and the next solve starts from its ends, even in haste ([the design](../least-violation.md)). That leaves the first cycle after a restart, a failover or a change of equipment. Refusing such a schedule would skip the cycle, so every area would hold and the violation would go unstated. Searching on until nearer the deadline would make it rarer, but leave no time for a refreeze, and any deadline can cut a search short. The violation that is published is true, and raises its alarm.
- **Cost:** A scheduler that has hurried over a violation keeps its cores busy, until the next gate at most.
- **Test:** `a_hurried_solve_keeps_what_the_last_cycles_search_found`, in `crates/optimiser/tests/day/bypass.rs`, which also solves each day with no leads. `crates/scheduler/src/solver.rs` tests when the search goes on.
- **Reopened:** The fix left the case that this account admits. See `tests/bugs/schedules/hurried-solve-keeps-violation.py`, an expected failure. It has no haste, which would need timing: a grid of 500 buses puts off the same search. Idle spurs turn a lawful first schedule into one with 31 MVA of overload.
