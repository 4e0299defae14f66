# hurried-solve-keeps-violation

State: fixed. Rank 2.

- **Found by:** a developer (a model), while fixing [deep-surplus-misses-deadline](deep-surplus-misses-deadline.md), which brought it in.
- **How it showed:** Of 1,200 made-up days solved in the utmost haste from the first step, 11 had a violation where a calm solve has none. That breaks the promise that the violations are 0 unless a limit can't be met. It was not shown on a running scheduler, which hurries only after 30 s by default.
- **Cause:** The proof of a violation is local, as in [distant-dispatch-missed](distant-dispatch-missed.md). The further starts that find another optimum were left out in haste, and from 500 buses
  however much time was left. There, idle spurs turned a lawful first schedule into one with 31 MVA of overload.
- **Fix:** A large grid's schedule waits for its search until a quarter of the deadline, as a small grid's does. A schedule whose search was cut short is `unproven`,
  which is the manual's word for a violation that may be avoidable. The search goes on after publishing, and the next solve starts from its ends ([the design](../least-violation.md)).
  No more can be done for a search that the deadline ends: refusing its schedule would skip the cycle.
- **Cost:** From 500 buses, a day with a violation is published as late as a quarter of the deadline, and mostly as `unproven`. Its scheduler keeps its cores busy, until the next gate at most.
- **Test:** Its script. `crates/scheduler/src/punctual.rs` tests the wait, and `crates/optimiser/tests/day/bypass.rs` the leads.
