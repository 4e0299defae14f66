# restart-in-a-tie-lifts-deadline

State: fixed. Rank 2.

- **Found by:** a model tester, on the fix of [outvoted-clock-lifts-deadline](outvoted-clock-lifts-deadline.md). 0.2.0 doesn't have it.
- **How it showed:** One replica's clock was an hour slow, and another was 100 ms away. A scheduler that started 6 s after a deadline published a schedule.
- **Cause:** Its first reading had two answers. It took the earlier wall clock, though both replicas stamped by the later, and the solve was done before the third answered.
- **Fix:** A first tie goes to the earlier stamp, if each replica has one. A lone stamp doesn't count, since it may be a fast clock's.
- **Cost:** None.
- **Test:** `a_new_scheduler_settles_a_tie_by_the_stamps_if_both_replicas_have_one`, in `crates/scheduler/src/time.rs`, failed before the fix.
