# largest-grid-ends-hurried

State: fixed. Rank 2.

- **Found by:** `bench/national.py`.
- **How it showed:** With ramps and every branch's outage, 9,241 buses take 46 to 67 s and 9.9 GB on 32 cores, and prove 90 to 92% of the savings.
- **Cause:** The gap falls slowly, and each review of the guards sets some periods back. Twelve periods alone converge in 30 steps. See [the journal](../corridors.md).
- **Fix:** Nothing is faster. Such a schedule is true, says how much it proves, and [keeps its ramps](hurried-schedule-passes-ramps.md). What broke a promise was that on three cores the cycle was skipped.
  [A rough stopgap](../stopgap.md#a-rough-one-first) is now published there after 110 s, with no violation.
- **Cost:** That stopgap saves nothing, and calls every contingency unchecked.
- **Test:** `if_no_other_solve_ever_ends_the_rough_stopgap_is_sent` in `crates/scheduler/src/punctual.rs`, whose other solves never end, so that no machine's speed counts.
  `a_rough_schedule_is_true_keeps_its_ramps_and_takes_no_step_of_the_whole_day` in `crates/optimiser/tests/day/haste.rs` judges what is sent.
