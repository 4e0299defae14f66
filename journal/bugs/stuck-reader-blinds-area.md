# stuck-reader-blinds-area

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A named pipe, or a network with 120,000 odd comments, stopped all reading. A battery that was out stayed commanded.
- **Cause:** Opening a pipe waits, and each statement scanned to the file's end. Nothing noticed a reader that had stopped.
- **Fix:** Only plain files are opened, and the scan skips comments. After 10 s with no look finished, the folder counts as refused, which withdraws the outputs and fails `/health`. After 10 minutes the process ends.
- **Cost:** A network that takes over 10 s to read withdraws the outputs meanwhile.
- **Test:** `tests/bugs/inputs/stuck-reader-blinds-area.py`, which shows the bug on `0e0760a`. `crates/inbox/tests/inbox.rs`, `a_reader_that_is_stuck_is_reported_until_it_goes_on`, was not seen to fail: without the fix it would hang.
- **Since 0.6.0:** Inputs are [numbered documents](../documents.md), so that fix and its Rust tests are gone. `crates/documents/tests` and `crates/scheduler/tests/process/deliveries.rs` test what replaced them.
