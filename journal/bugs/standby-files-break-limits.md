# standby-files-break-limits

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** The standby's files were out of balance under a stated 0, and up to 106 MVA from the publisher's.
- **Cause:** It solved again from a flat start, and found another local optimum or none.
- **Fix:** As for [outputs-rewritten](outputs-rewritten.md).
- **Cost:** As there.
- **Test:** `crates/scheduler/tests/process/main.rs`, `both_schedulers_write_the_generation_behind_the_one_schedule`, which now wants equal files. Seen to fail without the fix.
