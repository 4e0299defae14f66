# overloaded-day-outlasts-deadline

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** With every branch listed, a severely overloaded day on 961 buses was skipped, and its solve went on for minutes.
- **Cause:** The last resort solved all periods afresh with their guards, and never looked at the time.
- **Fix:** From 3/8 of the deadline, the day is also solved without its contingencies. That schedule is published at 9/10 if there is no
  other, and calls each contingency unchecked. A period's steps and the fitting of guards now end when the solve is cancelled. See
  [stopgap](../stopgap.md).
- **Cost:** A solve that lasts past 3/8 of its deadline shares its cores and memory with a second.
- **Test:** Its script, and `a_solve_that_would_be_late_gives_way_to_the_stopgap_and_is_cancelled` in `crates/scheduler/src/punctual.rs`.
