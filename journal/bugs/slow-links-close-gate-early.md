# slow-links-close-gate-early

State: fixed. Rank 3.

- **Found by:** a model tester, on the fix of [held-answers-lift-deadline](held-answers-lift-deadline.md), which brought it in.
- **How it showed:** With every clock right, replicas 50 ms apart and a scheduler 1.5 s from two of them, a gate closed 1.4 s early.
- **Cause:** A slow answer's allowance was measured on its stamp, but added to its wall clock. Stamps trail that clock by the delay between replicas, so each answer moved the scheduler's time on a little.
- **Fix:** The clock and the stamp each have their own allowance, which lifts neither past the scheduler's time.
- **Cost:** None.
- **Test:** `a_slow_answer_lifts_neither_its_clock_nor_its_stamp_past_the_time`, in `crates/scheduler/src/heartbeat.rs`, failed before the fix. The tester's script now holds.
