# national-grid-no-schedule

State: fixed. Rank 1.

- **Found by:** a tester (a model), with a drill of 380 small areas on PGLib's `case6470_rte`.
- **How it showed:** There was no schedule after 240 s.
- **Cause:** At night some voltages can't be kept. A violation needed a proof from a stricter solve, which time could not end, and which crawled: one concave pocket damped its whole period, and periods started at too low a barrier for their prices.
- **Fix:** [Local damping, warmer starts, and publishing the best balanced schedule](../least-violation.md).
- **Cost:** Other setpoints, on days that need damping.
- **Test:** `a_solve_whose_time_is_spent_gives_its_best_balanced_schedule_at_once`, in `crates/optimiser/tests/day/haste.rs`. No test in CI shows the crawl, which needs a public grid of thousands of buses.
