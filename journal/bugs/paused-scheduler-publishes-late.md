# paused-scheduler-publishes-late

State: fixed. Rank 2.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** A scheduler 50 ms from the replicas was paused over a gate and its deadline. After about 1 pause in 10 to 20 it published 4 to 5 s late. No clock was wrong.
- **Cause:** The answer to a `Ping` that was under way could be read after the pause, before its time limit was. It was dated when it was read, so that replica seemed slow by the whole pause, and the deadline moved by as much.
- **Fix:** An answer that is read after its limit is dropped.
- **Cost:** None. An answer can still be as old as its limit: 0.4 s, or up to 5 s on a slow link and for the first `Ping` after a pause.
- **Test:** `an_answer_that_waited_through_a_pause_tells_no_time` in `crates/scheduler/src/heartbeat.rs`, seen to fail without the check. The tester's script showed the bug in 3 runs of 3 before the fix, and held for all 45 pauses of 3 runs after it. Five earlier runs with the fix had no verdict. In the three with a full log, the scheduler never woke, and each time the shell that had started the run had just ended, which hangs up a stopped process.
