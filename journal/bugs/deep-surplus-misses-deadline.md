# deep-surplus-misses-deadline

State: fixed. Rank 2.

- **Found by:** a developer (a model), from a tester's lead.
- **How it showed:** PEGASE's 1,354 buses at 22 to 36% of their load, with four live areas on three busy cores. The cycle was skipped after its 120 s, with no other error. It is now published after 90 s.
- **Cause:** Time ended every solve, even one with no schedule. A stricter solve that may take no step proves nothing, so all five ran, each with a first stage that couldn't be stopped. The retry then began from nothing.
- **Fix:** Time only lowers what is asked. After a quarter of it, each solve ends once it is lawful or proves its violation, and after half, the first schedule that may be published stands. A solve that is no longer wanted stops between periods. The retry with twice the time is gone, and each try counts from the time that is left.
- **Cost:** A hurried schedule has had no further starts. Of 1,200 made-up days solved in the utmost haste, none failed, 99 had over 1% more violation, and 11 of those would have had none. A machine that can't balance each period once in the time still skips the cycle.
- **Test:** `crates/optimiser/tests/day/haste.rs`. All three were seen to fail with the fix undone: any haste ended a solve at once, and a cancelled one still solved its periods. What haste can cost is [hurried-solve-keeps-violation](hurried-solve-keeps-violation.md).
- **Reopened:** With ramps, that day was still skipped on a core that gave it 61 s. It now has [a rough stopgap](../stopgap.md#a-rough-one-first). The tests are
  `if_no_other_solve_ever_ends_the_rough_stopgap_is_sent` in `crates/scheduler/src/punctual.rs`, whose other solves never end, so that no machine's speed counts.
  `a_rough_schedule_is_true_keeps_its_ramps_and_takes_no_step_of_the_whole_day` in `crates/optimiser/tests/day/haste.rs` judges what is sent.
