# slow-clock-skips

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A scheduler with a slow clock skipped a cycle 0.4 s after its gate.
- **Cause:** One replica's answer and its own clock set the time, and the deadline was fixed from that once. A slow leader's stamp would have done the same.
- **Fix:** The time needs two replicas. The deadline is worked out anew at each reading. Where the clocks tie, it allows for the slower, and the one that is sent to the registry for the faster ([fast-clock-lifts-deadline](fast-clock-lifts-deadline.md)).
- **Cost:** A scheduler that can reach only one of several replicas waits 5 s at its start.
- **Test:** `tests/bugs/schedules/slow-clock-skips.py`, which shows the bug on `0e0760a`. Also `crates/scheduler/src/time.rs`, which tests new code, so it was not seen to fail.
