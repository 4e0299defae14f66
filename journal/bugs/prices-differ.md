# prices-differ

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** One bus cost 63 a MWh at the publisher and 547 at the standby.
- **Cause:** With the setpoints held, a branch exactly at its limit has no single price.
- **Fix:** As for [outputs-rewritten](outputs-rewritten.md).
- **Cost:** As there.
- **Test:** `crates/scheduler/tests/process/main.rs`, `both_schedulers_write_the_generation_behind_the_one_schedule`, which now wants equal files. Seen to fail without the fix.
