# slow-start-lifts-deadline

State: fixed. Rank 2.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** A replica started with its clock an hour slow, and the clock was put right. Later a scheduler was cut off over a gate and its deadline, and then published 10 s late.
- **Cause:** A starting replica answers `Ping` before it has compared clocks. The scheduler took its wrong time for a lag of the stamps, kept that for a period, and added it to any gate's stamp, even one made after the lag had gone. The deadline then ran from when the scheduler first saw the gate closed.
- **Fix:** A replica that isn't serving, and whose time no other bears out, has no stamp to allow for. A past lag moves a stamp no later than the first reading without it.
- **Cost:** A lag of under 1 s that has passed is no longer allowed for.
- **Test:** `a_replica_that_is_starting_with_a_wrong_clock_lifts_no_deadline` in `crates/scheduler/src/heartbeat.rs`, and `a_lag_that_has_passed_lifts_no_deadline_of_a_later_gate` in `time.rs`. Both were seen to fail without the fix. The tester's script now holds.
