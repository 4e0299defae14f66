# outvoted-clock-lifts-deadline

State: fixed. Rank 2.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** One running replica of three was an hour slow. A scheduler was cut off over a gate and its deadline, and then published 7 s late.
- **Cause:** After the silence the scheduler had, for an instant, only two answers. It took them for a tie, and allowed for their wall clocks, though both replicas' stamps were right.
- **Fix:** It allows only for the times that the replicas stamp with.
- **Cost:** None.
- **Test:** `the_first_two_answers_after_a_silence_lift_no_deadline` in `crates/scheduler/src/time.rs`, seen to fail without the fix. The tester's script now holds. The other tests there gave no stamps, which never happens, and now give the clocks as stamps.
