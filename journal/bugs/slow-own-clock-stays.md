# slow-own-clock-stays

State: fixed. Rank 3.

- **Found by:** a model tester, as a lead. It was shown in a unit test, and not on the running program.
- **How it showed:** A scheduler that started with one replica in reach and a slow clock kept that time after its clock was put right, so its gates stayed late.
- **Cause:** One replica's answer counted only until the time was first known.
- **Fix:** The time moves forward when both that replica and the scheduler's own clock are over 1 s ahead of it. As at a start, another replica must have borne that one out.
- **Cost:** None.
- **Test:** `beside_one_replica_the_time_follows_a_slow_own_clock_that_is_put_right` in `crates/scheduler/src/heartbeat.rs`, seen to fail without the fix.
