# isolated-clock-delays-gate

State: fixed. Rank 3.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** A replica restarted with its clock an hour slow, cut off from the others but not from clients. A scheduler that then restarted closed the gate 55 s late.
- **Cause:** As in [slow-start-lifts-deadline](slow-start-lifts-deadline.md), that replica's time counted as a lag of the stamps, though it could stamp nothing. So the cycle seemed to have only just opened.
- **Fix:** The first of that bug's.
- **Cost:** None.
- **Test:** `a_replica_that_is_starting_with_a_wrong_clock_lifts_no_deadline` in `crates/scheduler/src/heartbeat.rs` shows that no such lag is counted, and was seen to fail without the fix. The tester's script now holds.
