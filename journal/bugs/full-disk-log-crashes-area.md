# full-disk-log-crashes-area

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** With its log on a full disk, an area exited with 101 at each start.
- **Cause:** `tracing_subscriber` reports a failed write with `eprintln!`, which panics on the same stream.
- **Fix:** A failed log write is dropped, in every role, and so is a failed write of the last error.
- **Cost:** None.
- **Test:** `crates/flexgate/tests/inputs.rs`, `a_log_that_cannot_be_written_harms_nothing`. Its first command exits with 101 on `0e0760a`. Also `tests/bugs/inputs/full-disk-log-crashes-area.py`, which shows the bug on `0e0760a`.
