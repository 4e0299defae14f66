# cut-off-scheduler-stays-healthy

State: fixed. Rank 3.

- **Found by:** a model tester, on `59979ae`.
- **How it showed:** A scheduler that reached no replica answered `/health` with 200.
- **Cause:** It looked only at the inputs.
- **Fix:** Each of its tasks raises alarms, and the heartbeat does after 10 s with no replica that serves.
- **Cost:** None.
- **Test:** `a_scheduler_that_no_replica_serves_says_so_until_one_does`, in `crates/scheduler`.
